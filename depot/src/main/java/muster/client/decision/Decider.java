package muster.client.decision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.TokenGrant;
import muster.api.Words;
import muster.api.secret.RecordOpener;
import muster.client.decision.GroundsReader.ForbiddenRead;
import muster.client.decision.GroundsReader.Read;
import muster.client.input.RecordVersions;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubReads;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.CheckedProof;
import muster.proof.check.Checker;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import muster.proof.merge.Keys;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/** Comes to one ruling, from what a hub shows and other hubs confirm. */
final class Decider {
  private static final int MAX_SILENT = 1_000;
  private static final int MAX_UNOFFERED = 100;

  /** For a confirmation. A backlog that had only just begun may be in the first read's frontier. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(2);

  /** For the full proof that records why a complete copy gave no go. */
  private static final Duration LAST_WAIT = Duration.ofSeconds(1);

  private static final String NONE_GIVEN = "The hub gave none.";
  private static final String UNSAVED =
      "It rests on records that are not saved, and that no other hub could confirm in time.";
  private static final String ONE_HUB_ADVICE = " --one-hub goes on this hub's word, on record.";

  /**
   * @param mayImprove whether only a confirmation is lacking, which another attempt may get
   */
  private record Attempt(Ruling ruling, boolean mayImprove) {}

  /**
   * A complete read, with what other hubs have signed of it.
   *
   * @param later see {@link OwnKnowledge#requireSaved}
   * @param newest see {@link ConfirmationReply#newest}
   * @param lack why it has no confirmation, if it has none
   * @param disputed see {@link ConfirmationReply#disputed}
   */
  private record Signed(
      Read read,
      @Nullable LaterRecords later,
      @Nullable List<Bytes> newest,
      String lack,
      boolean disputed) {}

  private Terms terms;
  private final OwnKnowledge known;
  private final Checker checker;
  private RecordOpener records = RecordOpener.NONE;

  /** The last that the hub showed, though the ruling may not be able to rest on it. */
  private @Nullable Grounds shown;

  private @Nullable HubReads reached;

  /** If the hub was in reach, and refused some question. */
  private @Nullable ApiException refusal;

  private @Nullable TokenGrant grant;

  Decider(Terms terms, OwnKnowledge known, Checker checker) {
    this.terms = terms;
    this.known = known;
    this.checker = checker;
  }

  /**
   * Waits up to {@code fresh} for a confirmed read. Whatever the hub does, there is a ruling, so an
   * override can be recorded.
   *
   * @throws IdInUseException if the terms take stock, and their ref already has
   */
  Ruling decide(Dispatcher.HubOpener opener, Duration fresh) throws IOException {
    Ruling ruling = ruleOnRead(opener, fresh);
    Decision made = ruling.decision();
    if (terms.override() == null || made.unmet().isEmpty()) {
      return ruling;
    }
    List<Decision.Unmet> refuted = refutedByShown();
    if (refusal != null && terms.judged().size() > 1) {
      // A key that may not be read must not hide what the hub would say of the others.
      for (Item item : terms.judged()) {
        Decider alone = new Decider(terms.on(item), known, checker);
        refuted.addAll(alone.decide(opener, fresh).decision().refuted());
      }
    } else if (made.ageMillis() == null) {
      HubHistory atHub = HubHistory.behind(shown, reached);
      refuted.addAll(
          new AllSeen(terms, known, shown, atHub, kind -> mayRead(kind, opener)).refuted());
    }
    return ruling.with(made.refutedBy(refuted, terms.despite()));
  }

  /** The ruling may rest on an earlier frontier than the hub has shown, or on none. */
  private List<Decision.Unmet> refutedByShown() {
    Refuter refuter = terms.refuter(shown, known.now());
    List<Decision.Unmet> refuted = new ArrayList<>();
    if (shown != null) {
      try {
        refuted.addAll(refuter.in(shown));
        refuted.addAll(refuter.unreadIn(shown));
      } catch (MalformedException | UncheckedIOException _) {
        // The hub failed in the middle of its answers, which the ruling says.
      }
    }
    return refuted;
  }

  /** Only its hub knows what a hub's own token may read. While that is silent, secrets stay so. */
  private boolean mayRead(String kind, Dispatcher.HubOpener opener) {
    int status = refusal == null ? 0 : refusal.httpStatus();
    if (status == HttpURLConnection.HTTP_FORBIDDEN) {
      return false;
    }
    if (grant != null) {
      return grant.reads(kind) && opener.mayRead(kind);
    }
    return shown != null
        || (status != HttpURLConnection.HTTP_UNAUTHORIZED
            && opener.mayRead(kind)
            && (reached == null || known.folder().roster().protection(kind) == null));
  }

  private Ruling ruleOnRead(Dispatcher.HubOpener opener, Duration fresh) throws IOException {
    if (!terms.takes().isEmpty() && !known.folder().roster().allows(ReleaseLevel.V0_4)) {
      // A take could have no name there, so two spellings of its ref would never be paired.
      throw RecordVersions.needsRelease("A take");
    }
    for (String id : Take.everyIdOf(terms.ref())) {
      if (!terms.takes().isEmpty() && known.hasUsed(id)) {
        throw new IdInUseException(terms.ref());
      }
    }
    Retry.refuse(terms, known, opener, fresh);
    HubReads hub;
    try {
      hub = opener.open();
    } catch (IOException e) {
      return unread(String.valueOf(e.getMessage()));
    }
    try {
      reached = hub;
      grant = hub.grant();
      records = hub.opener(known.folder().key());
      return unlessNewsIsRefused(unlessAnIdIsUnmatched(rule(hub, fresh), hub), hub);
    } catch (IdInUseException e) {
      throw e;
    } catch (ForbiddenRead e) {
      terms = terms.withoutRead(e.item);
      return ruleOnRead(opener, fresh);
    } catch (IOException | UncheckedIOException e) {
      refusal = e instanceof ApiException refused ? refused : null;
      return unread(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return unread(
          "The hub's proof is not valid: " + e.getMessage() + ". Ask another hub of this cluster.");
    }
  }

  /**
   * No signed answer has this doubt. A hub that hid it would gain nothing, since others do not
   * confirm the doubts on such a key.
   */
  private Ruling unlessAnIdIsUnmatched(Ruling ruling, HubReads hub) throws IOException {
    Grounds grounds = ruling.grounds();
    if (grounds == null || !ruling.decision().meetsItsTerms()) {
      return ruling;
    }
    for (Keys keys : terms.judged().stream().map(Item::keys).distinct().toList()) {
      List<KeyDoubt> doubts =
          grounds.verdict().roster().protection(keys.kind()) == null
              ? null
              : hub.query(Question.ofKey(keys.kind(), keys.text()), ReadOptions.RECENT).doubts();
      for (KeyDoubt doubt : Objects.requireNonNullElse(doubts, List.<KeyDoubt>of())) {
        if (doubt.cause() == KeyDoubt.Cause.UNMATCHED_ID) {
          var unmet = new Decision.Unmet(Decision.MATCHED_IDS, doubt.text());
          return ruling.with(ruling.decision().lacking(unmet, terms.override()));
        }
      }
    }
    return ruling;
  }

  /** A unit whose word meets a requirement may be trying to take that back. */
  private Ruling unlessNewsIsRefused(Ruling ruling, HubReads hub) throws IOException {
    Decision made = ruling.decision();
    Grounds grounds = ruling.grounds();
    if (grounds == null
        || !made.unmet().isEmpty()
        || made.unheard() == null
        || made.unheard().refusals() == null) {
      return ruling;
    }
    List<String> authors =
        terms.requirements().stream()
            .flatMap(one -> grounds.contributors(one.item()))
            .filter(unit -> unit != known.folder().self().id())
            .distinct()
            .map(new Names(grounds.verdict().roster())::unit)
            .toList();
    List<String> refused = authors.stream().filter(hub.intake(Duration.ZERO)::refuses).toList();
    return refused.isEmpty()
        ? ruling
        : ruling.with(
            made.lacking(
                new Decision.Unmet(
                    Decision.ROOM_FOR_NEWS,
                    "it rests on the word of %s, whose newer reports hubs would refuse; make room, or settle the key with `muster resolve`"
                        .formatted(Words.some(refused))),
                terms.override()));
  }

  /** Reads again, and waits longer each time, for as long as only a confirmation is lacking. */
  private Ruling rule(HubReads hub, Duration fresh) throws IOException {
    if (terms.oneHub()) {
      return known.read(fresh, options -> ruleOnAll(hub, options, ""));
    }
    long endNanos = System.nanoTime() + fresh.toNanos();
    Duration left = fresh;
    Ruling unconfirmed = null;
    for (Duration wait = FIRST_WAIT;
        ;
        wait = Collections.min(List.of(wait.multipliedBy(2), left))) {
      Duration patience = wait;
      Attempt attempt = known.read(left, options -> attempt(hub, options, patience));
      if (!attempt.mayImprove()) {
        // The time may have run out before this read was complete.
        boolean complete = attempt.ruling().decision().ageMillis() != null;
        return complete || unconfirmed == null ? attempt.ruling() : unconfirmed;
      }
      unconfirmed = attempt.ruling();
      LockSupport.parkNanos(OwnKnowledge.READ_AGAIN.toNanos());
      left = Duration.ofNanos(endNanos - System.nanoTime());
      if (left.compareTo(OwnKnowledge.READ_AGAIN) < 0) {
        return unconfirmed;
      }
    }
  }

  /** From all that the hub holds, and so from its word alone. */
  private Ruling ruleOnAll(HubReads hub, ReadOptions options, String unconfirmed)
      throws IOException {
    Read read = read(hub, options);
    if (!read.isComplete()) {
      return ruling(read, read.grounds(), read.advice());
    }
    known.require(read.grounds().verdict());
    return ruling(read, read.grounds(), unconfirmed);
  }

  /** On a short proof if the hub gives one in time, and otherwise on a full one. */
  private Attempt attempt(HubReads hub, ReadOptions options, Duration wait) throws IOException {
    if (!known.folder().roster().allows(ReleaseLevel.V0_5)) {
      return ruleOnConfirmed(hub, options, wait);
    }
    long endNanos = System.nanoTime() + Objects.requireNonNull(options.fresh()).toNanos();
    var reader = new ShortGroundsReader(hub, terms, known, this::noteShown);
    ReadOptions rest = options;
    for (Duration patience = wait; ; ) {
      switch (reader.read(rest, patience)) {
        case ShortGroundsReader.Confirmed(Read read, LaterRecords later, List<Bytes> newest) -> {
          return ruleTwice(hub, options, new Signed(read, later, newest, NONE_GIVEN, false));
        }
        case ShortGroundsReader.Lacking(boolean complete, boolean late) -> {
          Duration left = Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
          if (!late || left.compareTo(LAST_WAIT) < 0) {
            return ruleOnConfirmed(
                hub,
                options.withFresh(complete ? Collections.max(List.of(left, LAST_WAIT)) : left),
                wait);
          }
          LockSupport.parkNanos(OwnKnowledge.READ_AGAIN.toNanos());
          rest = options.withFresh(left);
          patience = Collections.min(List.of(patience.multipliedBy(2), left));
        }
      }
    }
  }

  /** On a full proof, which other hubs are then asked to confirm. */
  private Attempt ruleOnConfirmed(HubReads hub, ReadOptions options, Duration wait)
      throws IOException {
    long startNanos = System.nanoTime();
    Read read = read(hub, options.withConfirmable(true));
    if (!read.isComplete()) {
      return new Attempt(ruling(read, read.grounds(), read.advice()), false);
    }
    CheckedProof proof = read.grounds().verdict();
    if (!proof.lacksConfirmation() || terms.items().isEmpty()) {
      known.require(proof);
      return new Attempt(ruling(read, read.grounds(), ""), false);
    }
    LaterRecords later = known.requireSaved(proof);

    // A link on which the read was slow will be as slow again.
    Duration patience = wait.plusNanos(System.nanoTime() - startNanos);
    ProofFile file = reader(hub).withHistories(read.grounds(), later);
    ConfirmationReply reply =
        hub.confirm(file, Collections.min(List.of(patience, ReadOptions.MAX_FRESH)), true);

    file = reply.addTo(file);
    Grounds signed = new Grounds(file, checker.check(file).orThrow());
    return ruleTwice(
        hub,
        options,
        new Signed(
            new Read(read.withProof(), signed, read.advice()),
            later,
            reply.newest() == null ? null : reply.newest().stream().map(Bytes::of).toList(),
            Objects.requireNonNullElse(reply.reason(), NONE_GIVEN),
            reply.disputed()));
  }

  /**
   * A go must follow twice: from the confirmed answers with this unit's later records, and from all
   * that the hub holds, which may have a closure that no other hub has yet.
   */
  private Attempt ruleTwice(HubReads hub, ReadOptions options, Signed got) throws IOException {
    Grounds signed = got.read().grounds();
    LaterRecords later = got.later();
    String why = got.lack() + ONE_HUB_ADVICE;
    Ruling ruling =
        later != null && later.fit(terms.judged(), signed)
            ? ruling(got.read(), signed.with(later), why)
            : null;
    boolean met = ruling != null && ruling.decision().meetsItsTerms();
    if (ruling == null || !newestAgrees(signed, got.newest(), met)) {
      Ruling all = ruleOnAll(hub, options, met ? why : UNSAVED + ONE_HUB_ADVICE);
      ruling = ruling != null && met && all.decision().meetsItsTerms() ? ruling : all;
    }
    Decision made = ruling.decision();
    return new Attempt(ruling, made.meetsItsTerms() && !made.unmet().isEmpty() && !got.disputed());
  }

  /** Whether the hub's newest answers meet the terms if {@code met}, and otherwise do not. */
  private boolean newestAgrees(Grounds signed, @Nullable List<Bytes> newest, boolean met) {
    try {
      Grounds open = signed.opening(new OpenedReports(records));
      Grounds all = newest == null ? open : open.supposing(newest);
      shown = all;
      return !all.showsUsedId() && terms.decide(all, known.now(), "", null).meetsItsTerms() == met;
    } catch (MalformedException _) {
      // They could not be given, or call for a question that was not asked.
      return false;
    }
  }

  private Ruling ruling(Read read, Grounds grounds, String advice) {
    return Ruling.of(
        terms,
        known.now(),
        grounds.opening(new OpenedReports(records)),
        advice,
        unheard(read.withProof(), grounds));
  }

  private Read read(HubReads hub, ReadOptions options) throws IOException {
    Read read = reader(hub).readChecked(options);
    noteShown(read.grounds());
    return read;
  }

  private void noteShown(Grounds grounds) {
    shown = grounds.opening(new OpenedReports(records));
  }

  private Frontier ownLogIn(Grounds grounds) {
    return grounds.verdict().logOf(known.folder().self().id());
  }

  private GroundsReader reader(HubReads hub) {
    return new GroundsReader(hub, terms, known, checker);
  }

  private Ruling unread(String cause) {
    return Ruling.unread(terms, known.now(), cause);
  }

  private Decision.Unheard unheard(Reading reading, Grounds grounds) {
    Set<String> authors =
        terms.items().stream()
            .flatMap(grounds::authors)
            .map(new Names(grounds.verdict().roster())::unit)
            .collect(Collectors.toSet());
    return new Decision.Unheard(
        reading.gaps().silentCount(),
        reading.gaps().silent().stream()
            .sorted(Comparator.comparing(unit -> !authors.contains(unit)))
            .limit(MAX_SILENT)
            .toList(),
        Stream.concat(known.beyond(ownLogIn(grounds)), reading.gaps().unoffered().stream())
            .distinct()
            .limit(MAX_UNOFFERED)
            .map(Reading.Range::text)
            .toList(),
        reading.gaps().refusals(),
        reading.cutOff());
  }
}
