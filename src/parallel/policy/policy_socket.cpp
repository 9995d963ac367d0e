#include "parallel/policy/policy_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstdio>
#include <cstring>

namespace orbitwarp {

void PolicyMessage::send_message() const {
  write_all(kPolicyDescriptor, header_.dump() + '\n', "the policy's socket");
  for (const ByteView array : arrays_) write_all(kPolicyDescriptor, array, "the policy's socket");
}

FileDescriptor receive_policy_descriptor(std::uint64_t& value) {
  iovec data{&value, sizeof value};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = TEMP_FAILURE_RETRY(recvmsg(kPolicyDescriptor, &message, MSG_CMSG_CLOEXEC));
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (count != sizeof value || header == nullptr) throw Error("the policy sent no descriptor");
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
  return FileDescriptor(descriptor);
}

void receive_policy_bytes(void* destination, std::size_t size_bytes) {
  if (size_bytes > 0 && std::fread(destination, size_bytes, 1, stdin) != 1)
    throw Error("the policy closed its socket");
}

bool is_policy_socket_closed() {
  pollfd request{.fd = kPolicyDescriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace orbitwarp
