// Usage: ns3_bottleneck QUEUE SENDER FLOW_COUNT ECN RATE_MBPS ONE_WAY_DELAY_MS WARMUP_S DURATION_S
//
// Flows of 1,500-byte packets share one link with the queue disc ns3::QUEUE. SENDER is a TCP
// variant, or the packets per second of each Poisson flow. For the time after the warm-up, it
// prints the median one-way delay in milliseconds, and the goodput in Mbit/s: payload for TCP, and
// whole packets for UDP.
#include <ns3/applications-module.h>
#include <ns3/core-module.h>
#include <ns3/internet-module.h>
#include <ns3/point-to-point-module.h>
#include <ns3/traffic-control-module.h>

#include <algorithm>
#include <cstdio>
#include <unordered_map>

namespace {

using namespace ns3;

constexpr unsigned kPacketBytes = 1500;
constexpr unsigned kUdpHeaderBytes = 28;
constexpr unsigned kPppHeaderBytes = 2;

struct DelayLog {
  // NOLINTBEGIN(performance-unnecessary-value-param): the signatures of the trace sources
  void add_offer(Ptr<const QueueDiscItem> item) {
    offer_times[DynamicCast<const Ipv4QueueDiscItem>(item)->GetHeader().GetIdentification()] =
        Simulator::Now();
  }
  void add_arrival(Ptr<const Packet> packet, Ptr<Ipv4> /*stack*/, std::uint32_t /*interface*/) {
    Ipv4Header header;
    packet->PeekHeader(header);
    const auto offer = offer_times.extract(header.GetIdentification());
    if (offer && Simulator::Now() >= warmup)
      delays_ms.push_back(1e3 * (Simulator::Now() - offer.mapped()).GetSeconds());
  }
  // NOLINTEND(performance-unnecessary-value-param)

  Time warmup;
  /// By the identification in the IP header.
  std::unordered_map<std::uint16_t, Time> offer_times{};
  std::vector<double> delays_ms{};
};

void send_poisson_packet(const Ptr<Socket>& socket, const Ptr<ExponentialRandomVariable>& gaps) {
  socket->Send(Create<Packet>(kPacketBytes - kUdpHeaderBytes));
  Simulator::Schedule(Seconds(gaps->GetValue()), &send_poisson_packet, socket, gaps);
}

}  // namespace

int main(int argument_count, char** argument_values) {
  if (argument_count != 9) return 2;
  const std::vector<std::string> arguments(argument_values, argument_values + argument_count);
  const std::string& sender = arguments[2];
  const bool is_tcp = sender.rfind("Tcp", 0) == 0;
  const bool uses_ecn = arguments[4] == "1";
  DelayLog log{Seconds(std::stod(arguments[7]))};
  const Time duration = Seconds(std::stod(arguments[8]));
  if (is_tcp) Config::SetDefault("ns3::TcpL4Protocol::SocketType", StringValue("ns3::" + sender));
  Config::SetDefault("ns3::TcpSocket::SegmentSize", UintegerValue(1460));
  Config::SetDefault("ns3::TcpSocket::SndBufSize", UintegerValue(1 << 24));
  Config::SetDefault("ns3::TcpSocket::RcvBufSize", UintegerValue(1 << 24));
  Config::SetDefault("ns3::TcpSocketBase::Timestamp", BooleanValue(false));
  Config::SetDefault("ns3::TcpSocketBase::MinRto", TimeValue(MilliSeconds(200)));
  Config::SetDefault("ns3::TcpSocketBase::UseEcn", StringValue(uses_ecn ? "On" : "Off"));

  // The link is the senders' second hop, so that their own devices never push back.
  NodeContainer nodes(3);
  InternetStackHelper().Install(nodes);
  PointToPointHelper link;
  link.SetDeviceAttribute("DataRate", StringValue("100Gbps"));
  Ipv4AddressHelper("192.0.2.0", "255.255.255.0").Assign(link.Install(nodes.Get(0), nodes.Get(1)));
  const double rate_bps =
      1e6 * std::stod(arguments[5]) * (kPacketBytes + kPppHeaderBytes) / kPacketBytes;
  link.SetDeviceAttribute("DataRate",
                          DataRateValue(DataRate(static_cast<std::uint64_t>(rate_bps))));
  link.SetChannelAttribute("Delay", TimeValue(Seconds(std::stod(arguments[6]) / 1e3)));
  link.SetQueue("ns3::DropTailQueue", "MaxSize", StringValue("1p"));
  const NetDeviceContainer devices = link.Install(nodes.Get(1), nodes.Get(2));
  TrafficControlHelper control;
  control.SetRootQueueDisc("ns3::" + arguments[1], "MaxSize", StringValue("1000p"), "UseEcn",
                           BooleanValue(uses_ecn));
  control.Install(devices).Get(0)->TraceConnectWithoutContext(
      "Enqueue", MakeCallback(&DelayLog::add_offer, &log));
  nodes.Get(2)->GetObject<Ipv4L3Protocol>()->TraceConnectWithoutContext(
      "Rx", MakeCallback(&DelayLog::add_arrival, &log));
  const Ipv4Address address =
      Ipv4AddressHelper("198.51.100.0", "255.255.255.0").Assign(devices).GetAddress(1);
  Ipv4GlobalRoutingHelper::PopulateRoutingTables();

  const InetSocketAddress destination(address, 5000);
  const std::string factory = is_tcp ? "ns3::TcpSocketFactory" : "ns3::UdpSocketFactory";
  const auto sink =
      DynamicCast<PacketSink>(PacketSinkHelper(factory, destination).Install(nodes.Get(2)).Get(0));
  for (int flow = 0; flow < std::stoi(arguments[3]); ++flow) {
    if (is_tcp) {
      BulkSendHelper helper(factory, destination);
      helper.SetAttribute("SendSize", UintegerValue(100 * 1460));
      helper.Install(nodes.Get(0)).Start(MilliSeconds(7 * flow));
      continue;
    }
    const Ptr<Socket> socket = Socket::CreateSocket(nodes.Get(0), TypeId::LookupByName(factory));
    socket->Connect(destination);
    Simulator::Schedule(MilliSeconds(1), &send_poisson_packet, socket,
                        CreateObjectWithAttributes<ExponentialRandomVariable>(
                            "Mean", DoubleValue(1 / std::stod(sender))));
  }
  Simulator::Stop(log.warmup);
  Simulator::Run();
  const std::uint64_t warmup_bytes = sink->GetTotalRx();
  Simulator::Stop(duration - log.warmup);
  Simulator::Run();
  const double scale = is_tcp ? 1 : 1.0 * kPacketBytes / (kPacketBytes - kUdpHeaderBytes);
  std::sort(log.delays_ms.begin(), log.delays_ms.end());
  std::printf(
      "%f %f\n", log.delays_ms.at(log.delays_ms.size() / 2),
      8e-6 * scale * (sink->GetTotalRx() - warmup_bytes) / (duration - log.warmup).GetSeconds());
  Simulator::Destroy();
}
