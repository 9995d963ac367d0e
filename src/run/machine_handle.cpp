#include "run/machine_handle.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/errors.h"
#include "run/timing.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kExitTimeout = 1s;

/// Makes glibc 2.35 and later put a growing heap on huge pages, which spares most page faults. With
/// many processes per core, their unused parts would cost too much memory.
void request_huge_heap_pages(const MachineJob& job, ChildProcessOptions& options) {
  const bool has_few_processes = std::ranges::all_of(job.machines, [](const MachineInfo& machine) {
    return machine.process_count <= 2 * machine.core_count;
  });
  if (has_few_processes && std::getenv("GLIBC_TUNABLES") == nullptr)
    options.added_environment.emplace_back("GLIBC_TUNABLES=glibc.malloc.hugetlb=1");
}

ChildProcess start_machine_process(const MachineJob& job, ChildProcessOptions options,
                                   FileDescriptor& control_socket) {
  std::array<int, 2> sockets;
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw_system_error("cannot create the control socket");
  }
  control_socket = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  options.arguments = {kOwnProgramPath, "machine"};
  options.descriptors[kControlDescriptor] = child_socket.get();
  request_huge_heap_pages(job, options);
  return ChildProcess(options);
}

}  // namespace

MachineHandle::MachineHandle(const MachineJob& job, ChildProcessOptions options)
    : process_(start_machine_process(job, std::move(options), socket_)) {
  send_job(job);
}

MachineHandle::~MachineHandle() {
  // An orderly exit lets the machine process reap its workers.
  request_exit();
  process_.wait_for_exit(kExitTimeout);
}

void MachineHandle::request_exit() { shutdown(socket_.get(), SHUT_RDWR); }

std::vector<MachineReport> MachineHandle::read_reports(Milliseconds timeout) {
  send_pending_output();
  if (!wait_until_readable(socket_.get(), timeout)) return {};
  std::array<char, 1 << 16> buffer;
  const ssize_t count = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
  if (count <= 0) return {describe_exit()};
  pending_input_.append(buffer.data(), count);

  std::vector<MachineReport> reports;
  for (std::size_t line_end = 0; (line_end = pending_input_.find('\n')) != Bytes::npos;) {
    reports.push_back(decode_machine_report(ByteView(pending_input_).substr(0, line_end)));
    pending_input_.erase(0, line_end + 1);
  }
  return reports;
}

void MachineHandle::acknowledge_segment(TimeNs end_ns) {
  pending_output_ += fmt::format("{}\n", end_ns);
  send_pending_output();
}

void MachineHandle::request_checkpoint() {
  pending_output_ += fmt::format("{}\n", kCheckpointRequestLine);
  send_pending_output();
}

void MachineHandle::send_job(const MachineJob& job) {
  pending_output_ += encode_machine_job(job) + "\n";
  send_pending_output();
}

// Never blocks on a stopped process. If the process is dead, the next read reports it.
void MachineHandle::send_pending_output() {
  if (pending_output_.empty()) return;
  const ssize_t count = send(socket_.get(), pending_output_.data(), pending_output_.size(),
                             MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) pending_output_.erase(0, count);
}

MachineFailed MachineHandle::describe_exit() {
  const std::optional<int> wait_status = process_.wait_for_exit(kExitTimeout);
  return {
      MachineFailed::Kind::kCrash,
      fmt::format("machine process {} {}", process_.get_pid(),
                  wait_status ? describe_wait_status(*wait_status) : "closed its control socket"),
      wait_status && has_ended_itself(*wait_status)};
}

}  // namespace orbitwarp
