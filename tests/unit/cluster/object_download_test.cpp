#include "cluster/protocol/object_download.h"

#include <gtest/gtest.h>

#include <random>

#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "base/tls/tls_acceptor.h"
#include "cluster/node/node_store.h"
#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {
namespace {

class ObjectDownloadTest : public testing::TestWithParam<std::size_t> {
 protected:
  ObjectDownloadTest() { std::ranges::generate(content_, std::minstd_rand()); }

  Bytes download_object(const ObjectInfo& object) {
    RpcClientPool clients(context_);
    return download_bytes(clients, "run",
                          {object, {{kLoopbackAddress, get_listener_port(listener_)}}});
  }

  Bytes content_ = Bytes(GetParam(), '\0');
  const TemporaryDirectory directory_;
  NodeStore store_{directory_.get_path() / "node", "node"};
  const std::filesystem::path object_directory_ =
      store_.create_run_subdirectory("run", kObjectDirectoryName);

 private:
  TlsContext create_context() const {
    generate_credentials(directory_.get_path() / "credentials");
    return create_tls_context(directory_.get_path() / "credentials");
  }

  void serve_reads(AuthenticatedClient client) {
    try {
      for (TlsConnection connection(std::move(client), kRequestTimeout);;) {
        store_.read_object(receive_request(connection).body,
                           [&](ByteView chunk) { connection.send_message(chunk); });
        send_response(connection, {});
      }
    } catch (const Error&) {
      // The client has closed the connection, or the object is corrupt.
    }
  }

  const TlsContext context_ = create_context();
  const FileDescriptor listener_ = create_listener({kLoopbackAddress});
  TaskGroup connections_;
  const Thread server_{[this](const std::stop_token& stop_token) {
    accept_tls_clients(
        context_.get(), listener_.get(), {}, stop_token, [this](AuthenticatedClient client) {
          const auto shared_client = std::make_shared<AuthenticatedClient>(std::move(client));
          connections_.start_task(
              [this, shared_client] { serve_reads(std::move(*shared_client)); });
        });
  }};
};

TEST_P(ObjectDownloadTest, ReturnsTheContent) {
  EXPECT_TRUE(download_object(write_object(object_directory_, "object", content_)) == content_);
}

TEST_P(ObjectDownloadTest, SourceDiscardsACorruptOrTruncatedCopy) {
  const ObjectInfo object{"object", content_.size(), compute_checksum(content_)};
  content_.back() ^= 1;
  for (const std::size_t size_bytes : {content_.size(), content_.size() / 2}) {
    write_object(object_directory_, object.name, ByteView(content_).substr(0, size_bytes));
    EXPECT_THROW(download_object(object), UnavailableError);
    EXPECT_FALSE(exists(object_directory_ / object.name));
  }
}

// One stripe, two of equal length, and four of which the second ends within a chunk.
INSTANTIATE_TEST_SUITE_P(Sizes, ObjectDownloadTest, testing::Values(5, 4 << 20, (9 << 20) + 5));

}  // namespace
}  // namespace orbitwarp
