package muster.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;

/** An enrolled unit's key in the hands of someone who signs whatever they like with it. */
final class StolenUnit {
  final long id;
  private final SimWorld world;
  private final SimUnit unit;

  StolenUnit(SimWorld world, SimUnit unit) {
    this.world = world;
    this.unit = unit;
    this.id = unit.id;
    unit.cutPower();
    world.truth.copied(id);
  }

  /** So many new records after these peaks, unlike any others. */
  Run run(Peaks before, int count) {
    List<FieldRecord> records = new ArrayList<>();
    while (records.size() < count) {
      records.add(record(0));
    }
    return run(before, records);
  }

  Run run(Peaks before, List<FieldRecord> records) {
    world.truth.wrote(id, before, records);
    return new Run(
        before.size(),
        before,
        records,
        Seal.of(head(before.appendAll(FieldRecord.leafHashes(records)))));
  }

  FieldRecord record(int blobBytes) {
    byte[] value = Long.toString(world.nextNumber()).getBytes(UTF_8);
    return FieldRecord.of("n", "k", Op.LOG, 1, "", List.of(), value, new byte[blobBytes]);
  }

  Head head(Peaks log) {
    return head(log, 1);
  }

  Head head(Peaks log, long timeMillis) {
    return Head.sign(world.cluster, unit.key(), Entry.of(id, log), timeMillis);
  }

  /** A trunk from position 0, and then branches that each leave it one record later. */
  List<Run> comb(int branches) {
    Run trunk = run(Peaks.EMPTY, branches + 1);
    List<Run> runs = new ArrayList<>(List.of(trunk));
    Peaks at = Peaks.EMPTY;
    for (FieldRecord record : trunk.records().subList(0, branches - 1)) {
      at = at.append(record.leafHash());
      runs.add(run(at, 1));
    }
    return runs;
  }

  static Peaks after(Run run) {
    return run.before().appendAll(FieldRecord.leafHashes(run.records()));
  }

  /** Sends each run on a connection of its own, so that a refusal stops no other. */
  void append(SimHub hub, List<Run> runs) {
    runs.forEach(run -> send(hub, List.of(new UnitMessage.Append(run, true))));
  }

  /** Connects, says hello, sends these and hangs up. */
  void send(SimHub hub, List<Message> messages) {
    long session = world.nextNumber();
    hub.handle(new Event.UnitUp(session, id));
    Entry roster = world.authority.roster().entry();
    hub.handle(new Event.FromUnit(session, new UnitMessage.Hello(roster, Entry.empty(id), false)));
    for (Message message : messages) {
      hub.handle(new Event.FromUnit(session, Wire.decode(Wire.encode(message))));
    }
    hub.handle(new Event.UnitDown(session));
  }
}
