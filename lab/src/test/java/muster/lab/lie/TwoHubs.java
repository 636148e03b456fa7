package muster.lab.lie;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.hub.HubNode;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Node;
import muster.protocol.repair.Donor;
import muster.protocol.replica.Branch;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;

/** Two real hub nodes on a made-up clock. Saving needs both, and each has the means to lie. */
final class TwoHubs {
  private final ClusterPlan plan =
      ClusterPlan.of(ClusterPlan.loopback(2, 1), 2, 1, 0).withSecret(Hash.ZERO, 0);
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private long nowMillis = 1000;
  private long sessions;

  final Roster roster = Roster.of(plan.signedRoster().records());
  final List<Message> toUnits = new ArrayList<>();
  final Hub honest = new Hub(0);
  final Hub lying = new Hub(1);

  final class Hub {
    private final Store store;
    private final Node node;
    final int id;
    final Liar liar;
    final Donor donor;
    HubView view;

    Hub(int id) throws IOException {
      SigningKey key = plan.keyOf("h" + id);
      this.id = id;
      store = Store.open(new MemoryDisk(id), StoreLimits.SMALL);
      store.listen(this::post);
      liar = new Liar(roster.cluster(), key);
      HubSetup setup =
          new HubSetup(
              roster.cluster(), key, plan.signedRoster(), true, false, new SplittableRandom(id));
      HubNode real = new HubNode(setup, store, now());
      donor = real.donor();
      node = liar.around(real);
      post(new Event.Tick());
      post(new Event.PeerUp(1 - id));
    }

    /** The unit sends its first record here. */
    void takeRecordOf(int unit) {
      Run run = firstRunOf(unit);
      Entry empty = new Entry(run.unit(), 0, Merkle.EMPTY);
      long session = ++sessions;
      post(new Event.UnitUp(session, run.unit()));
      post(new Event.FromUnit(session, new UnitMessage.Hello(roster.entry(), empty, false)));
      post(new Event.FromUnit(session, new UnitMessage.Append(run, true)));
      settle();
    }

    /** The same record is brought by hand. */
    void ingestRecordOf(int unit) {
      post(new Event.Ingest(0, firstRunOf(unit)));
      settle();
    }

    private Run firstRunOf(int unit) {
      FieldRecord record =
          FieldRecord.of("k", "k", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[9]);
      Entry entry = new Entry(idOf(unit), 1, record.leafHash());
      Head head = Head.sign(roster.cluster(), plan.keyOf("u" + unit), entry, 0);
      return new Run(0, Peaks.EMPTY, List.of(record), Seal.of(head));
    }

    long stored(int unit) {
      return store.branches(idOf(unit)).stream().mapToLong(Branch::size).sum();
    }

    private void post(Event event) {
      deliveries.add(() -> node.handle(event, now()).forEach(this::perform));
    }

    private void perform(Effect effect) {
      switch (effect) {
        case Effect.ToPeer(_, Message message) -> send(message);
        case Effect.Broadcast(_, _, Bundle bundle) -> send(bundle);
        case Effect.Serve serve -> send(donor.answer(serve.pull()));
        case Effect.Fetch fetch -> post(new Event.Fetched(donor.answer(fetch.pull())));
        case Effect.Check _ -> post(new Event.Checked());
        case Effect.ToUnit(_, Message message) -> toUnits.add(message);
        case Effect.Publish(HubView published) -> view = published;
        default -> {}
      }
    }

    private void send(Message message) {
      Message told = liar.outgoing(message);
      if (told != null) {
        (id == 0 ? lying : honest).post(new Event.FromPeer(id, Wire.decode(Wire.encode(told))));
      }
    }
  }

  TwoHubs() throws IOException {
    settle();
  }

  Moment now() {
    return new Moment(nowMillis * 1_000_000, nowMillis);
  }

  long idOf(int unit) {
    return roster.units().get(unit).id();
  }

  /** Lets two minutes pass. */
  void settle() {
    for (long endMillis = nowMillis + 120_000; nowMillis < endMillis; nowMillis += 50) {
      for (Hub hub : List.of(honest, lying)) {
        hub.store.commit();
        hub.post(new Event.Tick());
      }
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }
}
