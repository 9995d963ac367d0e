// The files of a credentials directory.
#pragma once

namespace orbitwarp {

/// The cluster's self-signed certificate authority, in PEM format. Nodes and clients also present
/// it as their own certificate.
inline constexpr const char* kCertificateFileName = "certificate.pem";
/// Its private key, in PEM format, with mode 0600.
inline constexpr const char* kPrivateKeyFileName = "private-key.pem";

}  // namespace orbitwarp
