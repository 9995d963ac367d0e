// Usage: ns3_web ONE_WAY_DELAY_MS RATE_MBPS DURATION_S
//
// One client of ns-3's 3GPP HTTP model on a point-to-point link. For each page, it prints a line
// with its load time in milliseconds and the bytes of its objects.
#include <ns3/applications-module.h>
#include <ns3/core-module.h>
#include <ns3/internet-module.h>
#include <ns3/point-to-point-module.h>

#include <cstdio>

namespace {

struct PageLog {
  void handle_transition(const std::string& /*old_state*/, const std::string& new_state) {
    if (new_state == "EXPECTING_MAIN_OBJECT") *this = {ns3::Simulator::Now()};
    if (new_state != "READING") return;
    std::printf("%f %u\n", 1e3 * (ns3::Simulator::Now() - start_time).GetSeconds(), size_bytes);
  }
  // NOLINTNEXTLINE(performance-unnecessary-value-param): the signature of the trace source
  void add_object(ns3::Ptr<const ns3::ThreeGppHttpClient> /*client*/,
                  ns3::Ptr<const ns3::Packet> object) {
    size_bytes += object->GetSize() - ns3::ThreeGppHttpHeader().GetSerializedSize();
  }

  ns3::Time start_time;
  unsigned size_bytes = 0;
};

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace ns3;
  if (argument_count != 4) return 2;
  Config::SetDefault("ns3::TcpSocket::SegmentSize", UintegerValue(1460));
  Config::SetDefault("ns3::TcpSocket::SndBufSize", UintegerValue(1 << 24));
  Config::SetDefault("ns3::TcpSocket::RcvBufSize", UintegerValue(1 << 24));
  Config::SetDefault("ns3::TcpSocketBase::Timestamp", BooleanValue(false));
  Config::SetDefault("ns3::ThreeGppHttpVariables::HighMtuProbability", DoubleValue(1));

  NodeContainer nodes(2);
  PointToPointHelper link;
  link.SetChannelAttribute("Delay", TimeValue(Seconds(std::stod(arguments[1]) / 1e3)));
  link.SetDeviceAttribute("DataRate", StringValue(std::string(arguments[2]) + "Mbps"));
  const NetDeviceContainer devices = link.Install(nodes);
  InternetStackHelper().Install(nodes);
  const Ipv4Address address =
      Ipv4AddressHelper("192.0.2.0", "255.255.255.0").Assign(devices).GetAddress(0);
  ThreeGppHttpServerHelper(address).Install(nodes.Get(0));
  const Ptr<Application> client = ThreeGppHttpClientHelper(address).Install(nodes.Get(1)).Get(0);

  PageLog log;
  client->TraceConnectWithoutContext("StateTransition",
                                     MakeCallback(&PageLog::handle_transition, &log));
  for (const char* source : {"RxMainObject", "RxEmbeddedObject"})
    client->TraceConnectWithoutContext(source, MakeCallback(&PageLog::add_object, &log));
  Simulator::Stop(Seconds(std::stod(arguments[3])));
  Simulator::Run();
  Simulator::Destroy();
}
