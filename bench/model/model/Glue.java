package model;
import muster.client.datagram.*;
import muster.protocol.wire.*;
class Glue {
  static Parcel parcel(Message m) { return new Parcel(Wire.encode(m), !m.carriesRecords(), m instanceof PeerMessage.Bundle b && !b.forwardTo().isEmpty()); }
  static Object get(Object o, String path) { try { for (String n : path.split("\\.")) { var f = o.getClass().getDeclaredField(n); f.setAccessible(true); o = f.get(o); } return o; } catch (Exception e) { return -1.0; } }
  static String peek(Object n) { return String.format("dist %s rtt %s uq %s dq %s room %s ceil %.1f iv %s win %s", get(n, "weather.distanceMillis"), get(n, "weather.roundTripMillis"), get(n, "weather.uplinkQueueMillis"), get(n, "weather.downlinkQueueMillis"), ((muster.protocol.link.Uplink) get(n, "uplink")).room(), Math.min(999, (Double) get(n, "uplink.ceiling.bytesPerSecond") * 8e-6), get(n, "announcer.cadence.intervalMillis"), get(n, "desk.admission.window.limitBytes")); }
}
