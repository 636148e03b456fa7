package muster.client.authority;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Grants;
import muster.proof.roster.Grants.Ended;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;

/** Moves the cut-off of a unit's former grants to one of its records. */
public final class CutOffMove {
  private final Roster roster;
  private final ListedUnit records;
  private final Entry cutOff;
  private final Grants grants;

  public CutOffMove(Roster roster, ListedUnit records, Entry cutOff) {
    this.roster = roster;
    this.records = records;
    this.cutOff = cutOff;
    this.grants = Objects.requireNonNullElse(roster.grants(cutOff.unit()), Grants.UNLIMITED);
  }

  public Grants moved() throws IOException {
    boolean passesAll =
        grants.ended().stream().allMatch(one -> one.cutOff().size() <= cutOff.size());
    // Sizes on two branches say nothing of each other, so there the aim must tell.
    return (isForked() ? keepsADeniedRecord() : passesAll) ? raised() : lowered();
  }

  /** No ended grant reaches past the cut-off. */
  public Grants lowered() {
    return Grants.only(grants.present())
        .with(
            grants.ended().stream()
                .map(one -> one.cutOff().size() >= cutOff.size() ? atCutOff(one) : one)
                .toList());
  }

  /** Takes up all the grants that ended last before it. Other branches keep their cut-offs. */
  private Grants raised() {
    List<Ended> below =
        grants.ended().stream().filter(one -> one.cutOff().size() < cutOff.size()).toList();
    long last = below.stream().mapToLong(one -> one.cutOff().size()).max().orElse(0);
    List<Ended> chosen = below.stream().filter(one -> one.cutOff().size() == last).toList();
    if (chosen.isEmpty()) {
      chosen =
          isForked() && !grants.ended().isEmpty()
              ? List.of(grants.ended().getLast())
              : endedAtNothing();
    }
    List<Ended> all = new ArrayList<>(isForked() ? grants.ended() : lowered().ended());
    if (!isForked()) {
      all.removeAll(chosen);
    }
    chosen.forEach(one -> all.add(atCutOff(one)));
    return Grants.only(grants.present()).with(all);
  }

  /** A cut-off of no records cannot be signed, so only the roster's history has these. */
  private List<Ended> endedAtNothing() {
    List<Ended> found = new ArrayList<>();
    WriteGrant held = WriteGrant.UNLIMITED;
    for (FieldRecord record : roster.records()) {
      try {
        if (RosterChange.from(record) instanceof RosterChange.SetGrants change
            && change.units().contains(cutOff.unit())) {
          Grants next = change.grants();
          if (!next.present().includes(held)) {
            found.add(new Ended(held, Entry.empty(cutOff.unit())));
          }
          held = next.present();
        }
      } catch (MalformedException _) {
        // It changed nothing.
      }
    }
    return found;
  }

  private boolean keepsADeniedRecord() throws IOException {
    AtomicBoolean found = new AtomicBoolean();
    records.forEach(0, cutOff.size(), report -> found.compareAndSet(false, report.isDenied()));
    return found.get();
  }

  private boolean isForked() {
    return records.branches().size() > 1;
  }

  private Ended atCutOff(Ended one) {
    return new Ended(one.grant(), cutOff);
  }
}
