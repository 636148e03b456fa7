package muster.lab.standin;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.net.Network;
import muster.hub.net.Port;
import muster.io.address.AddressBook;
import muster.proof.claim.Inventory;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.tree.HashTree;
import muster.protocol.node.Event;
import muster.protocol.view.Echo;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PreviousRelease;
import muster.transport.flow.Feeding;
import muster.transport.flow.PathState;
import org.jspecify.annotations.Nullable;

/**
 * Says to the real hub what one sound peer would, and relays for it. It runs on the shared loop.
 */
final class StandIn implements AutoCloseable {
  /** A loss may leave a gap in a log for this long. */
  private static final long GAP_NANOS = 300_000_000;

  private static final int PINGED_HUBS = 2;

  final PathToHub path;
  final int id;

  private final StandIns all;
  private final SigningKey key;
  private final Standing standing;
  private final Port port;
  private final Network network;
  private final Map<Long, Long> sentAtNanos = new HashMap<>();
  private @Nullable InventoryUpdate heard;
  private long heardAtMillis;
  private long counter = PreviousRelease.COUNTER_MARK;
  private Hash previous = Hash.ZERO;

  /** The sizes in the last report; null if the next is to start from nothing. */
  private long @Nullable [] told;

  StandIn(StandIns all, int id, SigningKey key, PathToHub path) throws IOException {
    this.all = all;
    this.id = id;
    this.key = key;
    this.path = path;
    this.standing = Standing.sound(all.roster);
    this.port = new Port(path, Thread.currentThread().getThreadGroup());
    this.network =
        new Network(
            all.threads,
            port,
            AddressBook.on(null),
            key,
            path,
            event -> all.threads.onLoop(() -> handle(event)),
            all.plan::answer,
            _ -> List.of(),
            _ -> {},
            (_, _) -> {});
  }

  void listen() throws IOException {
    HubInfo self = all.roster.hubs().get(id);
    network.listen(new InetSocketAddress(self.host(), self.port()));
  }

  void dial() {
    network.enrol(all.roster, all.roster.hubs().stream().map(HubInfo::id).toList());
  }

  /** Safe on any thread. */
  int links() {
    return network.state().paths().size();
  }

  void push(Bundle bundle) {
    PathState state = network.state().paths().get(all.realHub);
    if (state != null && state.feeding() == Feeding.PUSHED) {
      sentAtNanos.put(bundle.counter(), System.nanoTime());
      network.broadcast(List.of(all.realHub), 1, bundle);
    }
    all.listing.add(bundle.entries(), nowMillis() + path.delayNanos() / 1_000_000);
  }

  void report() {
    CommonListing.Listed listed = all.listing.at(nowMillis());
    long[] growth = listed.sizes().clone();
    long[] before = told;
    if (before == null) {
      send(new Message.StandingBody(standing));
    } else {
      Arrays.setAll(growth, ordinal -> growth[ordinal] - before[ordinal]);
    }
    Encoder out = new Encoder();
    Deltas.write(out, growth);
    long base = before == null ? 0 : counter;
    List<Hash> seen = new ArrayList<>(Collections.nCopies(all.roster.hubs().size(), Hash.ZERO));
    seen.set(all.realHub, heard == null ? Hash.ZERO : heard.inventory().hash());
    HashTree echoes = Inventory.echoTree(seen);
    send(
        new InventoryUpdate(
            sign(listed.root(), echoes),
            base,
            Bytes.of(out.toByteArray()),
            List.of(),
            echo(echoes)));
    told = listed.sizes();
  }

  /** With no other path in use, its pacer would take the real hub's pauses for a full uplink. */
  void pingOthers() {
    for (int step = 1; step <= PINGED_HUBS; step++) {
      network.toPeer((id + step) % all.roster.hubs().size(), new Message.Ping());
    }
  }

  void ask(boolean toSign) {
    send(new PeerMessage.Signing(toSign));
  }

  /** As a hub does for each of its fresh reads. */
  void askForUpdate() {
    send(new PeerMessage.UpdateWanted(0));
  }

  private void handle(Event event) {
    if (event instanceof Event.PeerUp(int hub) && hub == all.realHub) {
      told = null;
      send(new Greeting(null, false));
    } else if (event instanceof Event.FromPeer(int _, Message message)) {
      switch (message) {
        case Bundle bundle -> signFor(bundle);
        case BundleReceipt signed -> time(signed);
        case PeerMessage.Pull pull -> network.serve(all.realHub, pull);
        case PeerMessage.Resync _ -> told = null;
        case PeerMessage.UpdateWanted _ -> report();
        case InventoryUpdate report
            when heard == null || report.inventory().counter() > heard.inventory().counter() -> {
          heard = report;
          heardAtMillis = nowMillis();
        }
        default -> {}
      }
    }
  }

  private void signFor(Bundle bundle) {
    if (!bundle.entries().isEmpty()) {
      all.listing.add(bundle.entries(), nowMillis());
      Hash manifest = bundle.manifest().root();
      Receipt receipt =
          Receipt.sign(all.roster.cluster(), key, id, standing.hash(), manifest, List.of());
      send(new BundleReceipt(bundle.counter(), manifest, receipt));
    }
  }

  private void time(BundleReceipt signed) {
    Long sent = signed.receipt().except().isEmpty() ? sentAtNanos.remove(signed.counter()) : null;
    if (sent != null) {
      long nanos = System.nanoTime() - sent - 2 * path.delayNanos();
      all.waits.add(nanos / 1e6, !path.hasLostSince(sent - GAP_NANOS));
    }
  }

  private Inventory sign(Hash stateRoot, HashTree echoes) {
    counter++;
    Inventory.Fields fields =
        new Inventory.Fields(
            id,
            counter,
            0,
            counter,
            previous,
            System.currentTimeMillis(),
            standing.hash(),
            stateRoot,
            previous,
            echoes.size(),
            echoes.root());
    Inventory inventory = Inventory.sign(all.roster.cluster(), key, fields);
    previous = inventory.hash();
    return inventory;
  }

  private Echo echo(HashTree echoes) {
    PathState state = network.state().paths().get(all.realHub);
    if (heard == null || state == null) {
      return new Echo(0, List.of(), 0, true);
    }
    Echo.Direct direct =
        new Echo.Direct(heard.inventory().hash().w0(), state.clock().heard(), false);
    List<Hash> toRoot = heard.echo().wantsPath() ? echoes.path(all.realHub) : List.of();
    return new Echo(heard.inventory().counter(), toRoot, nowMillis() - heardAtMillis, true, direct);
  }

  private void send(Message message) {
    network.toPeer(all.realHub, message);
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
