package muster.lab.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordKey;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.Expiry;
import muster.proof.roster.RosterChange;
import muster.protocol.view.Holdings;
import muster.testkit.KeyedRecords;
import muster.testkit.MemoryDisk;

/** Protects records, has the authority erase some, and holds hubs and units to those orders. */
final class SimErasures {
  private static final int PEOPLE = 12;

  private final SimWorld world;
  private final List<FieldRecord> written = new ArrayList<>();
  private final List<RosterChange.Erase> signed = new ArrayList<>();
  private boolean on;

  SimErasures(SimWorld world) {
    this.world = world;
  }

  void turnOn() {
    on = true;
    world.hubs.forEach(SimHub::wipeKeys);
  }

  boolean isOn() {
    return on;
  }

  /** In place of half of the workload's records. */
  FieldRecord perhapsProtected(FieldRecord plain) {
    return on && world.random.nextBoolean()
        ? report(anyPerson(), plain.timeMillis(), plain.blobLength())
        : plain;
  }

  FieldRecord report(String person, long timeMillis, int blobBytes) {
    written.add(
        KeyedRecords.entry(
            "casualty", person, timeMillis, RecordKey.BYTES + blobBytes, world.random));
    return written.getLast();
  }

  static RosterChange.Erase orderFor(String person) {
    return new RosterChange.Erase(List.of(ErasedKey.of("casualty", person)), List.of());
  }

  void orderAny() {
    long beforeMillis = SimWorld.EPOCH_MILLIS + world.scheduler.millis() / 2;
    boolean _ =
        world.authority.change(
            world.random.nextInt(5) > 0
                ? orderFor(anyPerson())
                : new RosterChange.Erase(List.of(), List.of(new Expiry("casualty", beforeMillis))));
  }

  void signed(RosterChange.Erase order) {
    signed.add(order);
  }

  void checkStored(List<FieldRecord> records) {
    if (Erasures.NONE.isAnyWithheld(records)) {
      world.rarePaths.reach("a hub took an erased record");
      if (Erasures.ordered(signed).isAnyWithheld(records)) {
        throw new BrokenPromise("a hub has stored a record with neither its key nor an order");
      }
    }
  }

  /** For a calm hub, which has all the orders that will ever reach it. */
  void checkRead(SimHub hub, Holdings held, List<FieldRecord> records) {
    Erasures orders = Erasures.onAny(held.rosterBranches());
    if (orders.isAnyWithheld(records)) {
      throw new BrokenPromise(hub + " has lost the key of a record that is not erased");
    }
    if (records.stream().anyMatch(record -> record.recordKey() != null && orders.covers(record))) {
      throw new BrokenPromise(hub + " gives out the key of an erased record");
    }
  }

  /** Searches what a power cut would leave of a disk that is said to be wiped. */
  void checkWiped(Machine owner, MemoryDisk disk, Erasures orders) {
    List<FieldRecord> erased = written.stream().filter(orders::covers).toList();
    try {
      List<FieldRecord> left =
          erased.isEmpty() ? erased : KeyedRecords.withKeysOn(disk.afterPowerCut(), erased);
      if (!left.isEmpty()) {
        throw new BrokenPromise(
            owner + " is done with its orders, and still has the keys of " + left);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String anyPerson() {
    return "p" + world.random.nextInt(PEOPLE);
  }
}
