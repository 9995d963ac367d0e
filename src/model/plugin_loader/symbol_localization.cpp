#include "model/plugin_loader/symbol_localization.h"

#include <elf.h>

#include <cstddef>
#include <cstring>

#include "base/errors.h"

namespace orbitwarp {
namespace {

void validate_range(ByteView library, std::uint64_t offset, std::uint64_t size_bytes) {
  if (offset <= library.size() && size_bytes <= library.size() - offset) return;
  throw Error("the file is truncated: it has {} bytes, expected {} bytes at offset {}",
              library.size(), size_bytes, offset);
}

template <typename Record>
Record read_record(ByteView library, std::uint64_t table_offset, std::uint64_t index = 0) {
  validate_range(library, table_offset, (index + 1) * sizeof(Record));
  Record record;
  std::memcpy(&record, library.data() + table_offset + index * sizeof(Record), sizeof(Record));
  return record;
}

Elf64_Shdr find_section(ByteView library, const Elf64_Ehdr& header, Elf64_Word type,
                        std::string_view name) {
  for (std::size_t index = 0; index < header.e_shnum; ++index) {
    const auto section = read_record<Elf64_Shdr>(library, header.e_shoff, index);
    if (section.sh_type == type) return section;
  }
  throw Error("the file has no {} section, expected a shared library with section headers", name);
}

/// A statically linked C++ runtime must still throw and catch through the program's.
bool belongs_to_exception_runtime(ByteView symbol_name) {
  return symbol_name.starts_with("__cxa_") || symbol_name.starts_with("__gxx_") ||
         symbol_name.starts_with("_ZTVN10__cxxabiv1");
}

}  // namespace

Bytes localize_defined_symbols(Bytes library) {
  if (!library.starts_with(ELFMAG) ||
      read_record<Elf64_Ehdr>(library, 0).e_ident[EI_CLASS] != ELFCLASS64)
    throw Error("the file is not a 64-bit ELF shared library");
  const auto header = read_record<Elf64_Ehdr>(library, 0);
  // dlopen would map a missing part of a segment, and the first access would raise SIGBUS.
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    const auto segment = read_record<Elf64_Phdr>(library, header.e_phoff, index);
    validate_range(library, segment.p_offset, segment.p_filesz);
  }
  const Elf64_Shdr table = find_section(library, header, SHT_DYNSYM, ".dynsym");
  const auto names = read_record<Elf64_Shdr>(library, header.e_shoff, table.sh_link);
  for (std::size_t index = 0; index < table.sh_size / sizeof(Elf64_Sym); ++index) {
    const auto symbol = read_record<Elf64_Sym>(library, table.sh_offset, index);
    validate_range(library, names.sh_offset, symbol.st_name);
    if (symbol.st_shndx == SHN_UNDEF ||
        belongs_to_exception_runtime(ByteView(library).substr(names.sh_offset + symbol.st_name)))
      continue;
    library[table.sh_offset + index * sizeof(Elf64_Sym) + offsetof(Elf64_Sym, st_info)] =
        ELF64_ST_INFO(STB_LOCAL, ELF64_ST_TYPE(symbol.st_info));
  }
  return library;
}

InitializerTable detach_initializers(Bytes& library) {
  const Elf64_Shdr section =
      find_section(library, read_record<Elf64_Ehdr>(library, 0), SHT_DYNAMIC, ".dynamic");
  InitializerTable table;
  for (std::size_t index = 0; index < section.sh_size / sizeof(Elf64_Dyn); ++index) {
    const auto entry = read_record<Elf64_Dyn>(library, section.sh_offset, index);
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_INIT_ARRAY) table.offset = entry.d_un.d_ptr;
    if (entry.d_tag != DT_INIT_ARRAYSZ) continue;
    table.entry_count = entry.d_un.d_val / sizeof(Elf64_Addr);
    std::memset(&library[section.sh_offset + index * sizeof(Elf64_Dyn) + offsetof(Elf64_Dyn, d_un)],
                0, sizeof entry.d_un);
  }
  return table;
}

}  // namespace orbitwarp
