package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Trait;
import muster.proof.codec.Bytes;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.RecordId;

/** Finds, at a frontier, the identity for which a {@link MaskedOrigin} stands. */
record MaskedOrigins(Verdicts verdicts) {
  /** The masked origins that differ only in their last words stand for the same. */
  private record Outline(Bytes series, Slot slot, long word) {}

  /** Any other id stands for itself, and so does a masked one that no record fits. */
  RecordId resolve(byte[] series, RecordId id) {
    if (!id.isMasked()) {
      return id;
    }
    return verdicts
        .tracer()
        .remembering(
            new Outline(Bytes.of(series), Slot.of(id), id.root().w1()),
            own -> new MaskedOrigins(own).firstFitting(series, id))
        .map(this::identityAt)
        .orElse(id);
  }

  private Optional<RecordAddress> firstFitting(byte[] series, RecordId masked) {
    LinkResolver tracer = verdicts.tracer();
    List<Posting> found = new ArrayList<>(tracer.allAt(series, Slot.of(masked)));
    found.removeIf(one -> one.has(Trait.COPY));
    for (RecordId origin :
        verdicts.source().relations().originsAt(series, Slot.of(masked), false)) {
      var _ =
          tracer.anyWithOrigin(
              series,
              origin,
              false,
              LinkResolver.visitingAll(copy -> {
                if (verdicts.stands(copy)) {
                  found.add(copy);
                }
              }));
    }
    return found.stream()
        .filter(one -> MaskedOrigin.fits(masked, verdicts.source().read(one.address())))
        .min(
            Comparator.comparing((Posting one) -> !verdicts.stands(one))
                .thenComparing(one -> identityAt(one.address())))
        .map(Posting::address);
  }

  private RecordId identityAt(RecordAddress address) {
    return Objects.requireNonNullElseGet(
        verdicts.source().read(address).details().origin(), () -> verdicts.source().idAt(address));
  }
}
