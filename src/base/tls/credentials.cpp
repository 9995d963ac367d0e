#include "base/tls/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/file_access.h"
#include "base/files.h"
#include "base/nonce.h"
#include "base/tls/credential_files.h"
#include "base/tls/openssl_error.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNewClusterIdPrefix = "OrbitWarp cluster id ";

template <typename Object, typename Deleter>
std::unique_ptr<Object, Deleter> take_ownership(Object* object, Deleter deleter,
                                                std::string_view operation) {
  check_openssl(object != nullptr, operation);
  return {object, deleter};
}

auto generate_key() { return take_ownership(EVP_EC_gen("P-256"), EVP_PKEY_free, "generate a key"); }

/// Returns an unsigned certificate that is valid from before the Unix epoch and never expires.
auto create_certificate(const std::string& common_name, EVP_PKEY* key) {
  auto owner = take_ownership(X509_new(), X509_free, "allocate a certificate");
  X509* certificate = owner.get();
  check_openssl(
      X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_nonce()) &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19600101000000Z") &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(common_name.c_str()),
                                     -1, -1, 0) &&
          X509_set_pubkey(certificate, key),
      "initialize a certificate");
  return owner;
}

void add_extension(X509* certificate, int extension_id, const std::string& value) {
  const std::string operation = "add the certificate extension " + value;
  const auto extension =
      take_ownership(X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str()),
                     X509_EXTENSION_free, operation);
  check_openssl(X509_add_ext(certificate, extension.get(), -1) == 1, operation);
}

void sign_certificate(X509* certificate, const X509* issuer, EVP_PKEY* issuer_key) {
  add_extension(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                    X509_sign(certificate, issuer_key, EVP_sha256()) > 0,
                "sign a certificate");
}

template <typename Encoder>
void write_pem_file(const fs::path& path, Encoder encode) {
  const auto buffer = take_ownership(BIO_new(BIO_s_mem()), BIO_free, "allocate a buffer");
  check_openssl(encode(buffer.get()) == 1, "encode " + path.string());
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(buffer.get(), &data);
  write_file_durably(path, {data, size}, 0600);
}

template <typename Decoder, typename Deleter>
auto read_pem_file(const fs::path& path, Decoder decode, Deleter deleter) {
  const std::string operation = "read " + path.string();
  const auto file = take_ownership(BIO_new_file(path.c_str(), "re"), BIO_free, operation);
  return take_ownership(decode(file.get(), nullptr, nullptr, nullptr), deleter, operation);
}

void write_credentials(const fs::path& directory, const X509* certificate, const EVP_PKEY* key) {
  create_directories_durably(directory);
  fs::permissions(directory, fs::perms::owner_all);
  write_pem_file(directory / kCertificateFileName,
                 [&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
  write_pem_file(directory / kPrivateKeyFileName, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

bool is_ip_address(const std::string& host) {
  ASN1_OCTET_STRING* address = a2i_IPADDRESS(host.c_str());
  const bool is_valid = address != nullptr;
  ASN1_OCTET_STRING_free(address);
  return is_valid;
}

}  // namespace

std::string generate_cluster_id(bool is_new_cluster) {
  return fmt::format("{}{:016x}", is_new_cluster ? kNewClusterIdPrefix : "OrbitWarp cluster ",
                     generate_nonce());
}

bool is_new_cluster_id(const std::string& cluster_id) {
  return cluster_id.starts_with(kNewClusterIdPrefix);
}

void generate_credentials(const fs::path& credentials_directory, const std::string& cluster_id) {
  if (fs::exists(credentials_directory / kPrivateKeyFileName)) {
    throw InputError("{} already holds credentials", credentials_directory.string());
  }
  const auto key = generate_key();
  const auto certificate =
      create_certificate(cluster_id.empty() ? generate_cluster_id(true) : cluster_id, key.get());
  add_extension(certificate.get(), NID_basic_constraints, "critical,CA:TRUE");
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature,keyCertSign");
  sign_certificate(certificate.get(), certificate.get(), key.get());
  write_credentials(credentials_directory, certificate.get(), key.get());
}

std::string read_cluster_id(const fs::path& credentials_directory) {
  const fs::path path = credentials_directory / kCertificateFileName;
  if (!fs::exists(path)) {
    throw InputError("{}, which holds the cluster id, is missing; copy it from a node",
                     path.string());
  }
  const auto certificate = read_pem_file(path, PEM_read_bio_X509, X509_free);
  std::array<char, ub_common_name + 1> name{};
  check_openssl(X509_NAME_get_text_by_NID(X509_get_issuer_name(certificate.get()), NID_commonName,
                                          name.data(), name.size()) > 0,
                "read the cluster id in " + path.string());
  return name.data();
}

void replace_credentials(const fs::path& credentials_directory) {
  const std::string cluster_id = read_cluster_id(credentials_directory);
  const fs::path staging_directory = credentials_directory / ".replacement";
  const std::array names = {kPrivateKeyFileName, kCertificateFileName};
  // An interrupted replacement leaves these.
  fs::remove_all(staging_directory);
  generate_credentials(staging_directory, cluster_id);
  for (const char* name : names) {
    const fs::path path = credentials_directory / name;
    if (exists(path)) FileAccess(path).apply_to_file(staging_directory / name);
  }
  for (const char* name : names)
    rename_durably(staging_directory / name, credentials_directory / name);
  fs::remove(staging_directory);
}

void issue_host_certificate(const fs::path& credentials_directory, const std::string& host,
                            const fs::path& output_directory) {
  const auto issuer =
      read_pem_file(credentials_directory / kCertificateFileName, PEM_read_bio_X509, X509_free);
  const auto issuer_key = read_pem_file(credentials_directory / kPrivateKeyFileName,
                                        PEM_read_bio_PrivateKey, EVP_PKEY_free);
  const auto key = generate_key();
  const auto certificate = create_certificate("OrbitWarp etcd member", key.get());
  add_extension(certificate.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(certificate.get(), NID_subject_alt_name,
                (is_ip_address(host) ? "IP:" : "DNS:") + host);
  sign_certificate(certificate.get(), issuer.get(), issuer_key.get());
  write_credentials(output_directory, certificate.get(), key.get());
}

}  // namespace orbitwarp
