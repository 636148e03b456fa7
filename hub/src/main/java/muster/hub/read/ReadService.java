package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ApiException;
import muster.client.read.Availability;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.hub.pace.LastingLag;
import muster.hub.store.DiskTrouble;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Answers;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.node.Gathered;
import muster.protocol.node.Wanted;
import muster.protocol.prove.Reasons;
import muster.protocol.replica.Branch;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Answers reads from the views that the hub publishes, and from its index. */
public final class ReadService implements Reads, AutoCloseable {
  /** Throws {@link IndexBehindException} if the index has not reached the basis. */
  interface ReadAt<T> {
    T at(Basis basis) throws ApiException;
  }

  /** A hub that works publishes one twice a second. */
  private static final long MAX_VIEW_AGE_MILLIS = 10_000;

  private final LongAdder reads = new LongAdder();
  private final ErasableResults erasable = new ErasableResults();
  private final SentProofs sent = new SentProofs();
  private final PastSizes pastSizes = new PastSizes();
  private final Supplier<Moment> clock;
  private final Moment started;
  private final LastComplete lastComplete;
  private final QueryIndex index;
  private final Supplier<HubGauges> gauges;
  private final Supplier<HubStatus.@Nullable Sampling> sampling;
  private final ProofService desk;
  private final CommonProof common;
  private final ProofPicker picker;
  private final Answerer answerer;
  private final Attester attester;
  private final Overview overview;
  private volatile long publishedAtMillis;
  private final Confirming confirming;
  private final ShortProver shortProver;
  private final EditionMaker editions;

  /**
   * Starts the thread that builds proofs.
   *
   * @param clock the same clock as the protocol's
   * @param node tells the protocol of a fresh read, and of a checker's nonce
   * @param confirmations has the protocol ask other hubs
   * @param sampling what sampling has already found
   */
  public ReadService(
      SigningKey key,
      Supplier<Moment> clock,
      LastingLag lag,
      PauseWatch pauses,
      LastComplete lastComplete,
      QueryIndex index,
      Consumer<Event> node,
      Function<Wanted, CompletableFuture<Gathered>> confirmations,
      Supplier<HubGauges> gauges,
      Supplier<HubStatus.@Nullable Sampling> sampling) {
    this.clock = clock;
    this.started = clock.get();
    this.lastComplete = lastComplete;
    this.index = index;
    this.gauges = gauges;
    this.sampling = sampling;
    this.desk = new ProofService(clock, lag, index::expectQuery);
    this.answerer = new Answerer(index);
    this.common = new CommonProof(desk, clock, answerer::awaitIndexed);
    this.picker = new ProofPicker(desk, common, clock, node);
    this.confirming = new Confirming(index, confirmations);
    this.shortProver = new ShortProver(key, confirming);
    this.editions = new EditionMaker(index, shortProver);
    this.attester = new Attester(key, pauses, lastComplete);
    this.overview = new Overview(this, picker, answerer, index, clock);
  }

  public Overview overview() {
    return overview;
  }

  /** Whether a reader waits for a fresh proof. It never blocks. */
  public boolean awaitsProof() {
    return desk.hasWaiters();
  }

  /** Takes each new view, from one thread. It never blocks. */
  public void publish(HubView view) {
    publishedAtMillis = clock.get().millis();
    pastSizes.note(publishedAtMillis, view.holdings().sizes());
    desk.publish(view);
  }

  @Override
  public void requireServing() throws ApiException, InterruptedException {
    Published state = state();
    HubView view = state.view();
    HubGauges measured = gauges.get();
    boolean diskHangs = !view.writable() && measured.diskTrouble() == DiskTrouble.NONE;
    if (clock.get().millis() - publishedAtMillis > MAX_VIEW_AGE_MILLIS
        || view.damaged()
        || diskHangs
        || measured.diskTrouble() == DiskTrouble.FAILING) {
      throw new ApiException(503, "The hub's disk or its protocol has stopped.");
    }
    asFarAsIndexed(
        ReadOptions.RECENT,
        clock.get(),
        basis -> {
          answerer.requireIndexed(basis.proof());
          return basis;
        });
  }

  @Override
  public Reading query(Question question, ReadOptions options)
      throws ApiException, InterruptedException {
    Cursor cursor = question.cursor() == null ? null : Cursor.parse(question.cursor());
    try {
      return withSampling(
          read(options, clock.get(), cursor, basis -> answer(question, cursor, basis, options)));
    } catch (ProofPicker.Lacking e) {
      return withSampling(Attester.lacking(state().view(), e));
    }
  }

  @Override
  public Reading prove(ReadOptions options) throws ApiException, InterruptedException {
    try {
      return withSampling(
          finish(picker.pick(options, clock.get(), null, state()), null, new long[0], true));
    } catch (ProofPicker.Lacking e) {
      return withSampling(Attester.lacking(state().view(), e));
    }
  }

  @Override
  public ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException {
    SharedProof cited = picker.named(proof, state());
    return confirming.confirm(cited, answers, wait, withNewest, state().view());
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException, InterruptedException {
    Basis basis = confirmable(options);
    Long ageMillis = ageIfComplete(basis);
    ShortReply.Outcome outcome =
        ageMillis == null
            ? ShortProver.INCOMPLETE
            : shortProver.prove(basis.proof(), request, ageMillis, wait, state().view());
    Reading label = finish(basis, null, new long[0], false);
    outcome = label.complete() ? outcome : ShortProver.INCOMPLETE;
    return new ShortReply(withSampling(ShortProver.brief(label, outcome, basis.proof())), outcome);
  }

  /** Adds to the reasons of a provisional answer. It starts no sampling, and changes no label. */
  private Reading withSampling(Reading reading) {
    HubStatus.Sampling found = reading.provisional() ? sampling.get() : null;
    if (found == null || found.lacking().isEmpty()) {
      return reading;
    }
    List<String> reasons = new ArrayList<>(reading.reasons());
    reasons.add(Availability.ofLacking(found.lacking()));
    return reading.withReasons(reasons);
  }

  private Basis confirmable(ReadOptions options) throws ApiException, InterruptedException {
    return asFarAsIndexed(
        options.withConfirmable(true),
        clock.get(),
        chosen -> {
          answerer.requireIndexed(chosen.proof());
          return chosen;
        });
  }

  private @Nullable Long ageIfComplete(Basis basis) throws ApiException {
    Labelling now = attester.label(basis, state(), clock.get());
    return now.label() == Label.COMPLETE ? now.ageMillis() : null;
  }

  @Override
  public ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException {
    return shortProver.proveFirstVersion(
        picker.named(proof, state()), answers, wait, state().view());
  }

  @Override
  public byte[] mirror(MirrorRequest request) throws ApiException, InterruptedException {
    Basis basis =
        confirmable(
            ReadOptions.RECENT.withFresh(EditionMaker.WAIT).withChallenge(request.challenge()));
    Long ageMillis = ageIfComplete(basis);
    byte[] patch =
        ageMillis == null
            ? null
            : editions.patch(request, basis.proof(), ageMillis, state().view());
    Reading label = finish(basis, null, new long[0], false);
    // An edition says how old it is, so it may age while it is made. The hub must still vouch.
    if (patch == null || label.evidence() == null) {
      throw new ApiException(
          503, (String.join(" ", label.reasons()) + " " + ShortProver.INCOMPLETE.reason()).strip());
    }
    return patch;
  }

  @Override
  public Frontier frontierOf(ShortProof proof) throws ApiException {
    Frontier found = state().view().holdings().frontierOf(proof);
    if (found == null) {
      throw new ApiException(
          503,
          "This hub does not hold that proof's frontier. Try again later, or ask another hub.");
    }
    return found;
  }

  @Override
  public byte[] proof(Hash hash) throws ApiException {
    Proof proof = picker.named(hash, state()).claim().proof();
    sent.add(proof);
    return proof.bytes();
  }

  @Override
  public byte @Nullable [] patch(Hash base, Hash wanted) {
    return sent.patch(base, wanted);
  }

  @Override
  public HubStatus status(boolean withUnits) throws ApiException, InterruptedException {
    HubView before = state().view();
    Basis basis = picker.recent(before, clock.get(), before.roster().maxAgeMillis());
    Published state = state();
    if (index.isOutOfReach()) {
      basis = picker.indexed(basis, index::reflected, state);
    }
    Moment now = clock.get();
    HubGauges measured = gauges.get();
    return new StatusDocument(state.view(), now)
        .with(
            attester.label(basis, state, now),
            measured,
            index.backlogRecords(),
            index.exposed(),
            counters(measured, state.view(), now),
            sampling.get(),
            withUnits);
  }

  @Override
  public Branch branchWith(Entry entry) throws ApiException {
    HubView view = state().view();
    if (entry.unit() != UnitId.ROSTER && KeyReader.mayHoldErasedKeys(view)) {
      throw KeyReader.givesNoKeys("Ask another hub.");
    }
    Branch branch = view.holdings().branchWith(entry);
    if (branch == null) {
      throw new ApiException(
          404,
          "This hub does not hold those %d records of %s."
              .formatted(entry.size(), new Names(view.roster()).unit(entry.unit())));
    }
    return branch;
  }

  /** Whether any unit is known to have a denied record. */
  boolean knowsOfDenials() {
    return !gauges.get().denials().isEmpty();
  }

  RecentIntake intake(long withinMillis) throws ApiException {
    HubView view = state().view();
    Names names = new Names(view.roster());
    Sizes now = view.holdings().sizes();
    Sizes then = pastSizes.at(clock.get().millis() - withinMillis);
    List<Reading.Range> arrived =
        IntStream.range(1, now.count())
            .mapToObj(unit ->
                new Reasons.Range(
                    view.holdings().unitAt(unit),
                    unit < then.count() ? then.get(unit) : 0,
                    now.get(unit)))
            .filter(range -> range.from() < range.to())
            .map(names::range)
            .toList();
    return new RecentIntake(
        arrived, names.units(view.sync().refusing().units()), Refusals.ofEveryone(view));
  }

  /** Reads at a current proof, or as near one as the index has got. */
  <T> T asFarAsIndexed(ReadOptions options, Moment asked, ReadAt<T> read)
      throws ApiException, InterruptedException {
    try {
      return read(options, asked, null, read);
    } catch (ProofPicker.Lacking e) {
      throw new IllegalArgumentException("these options name a frontier", e);
    }
  }

  /** The same at a proof that the caller has chosen. */
  <T> T asFarAsIndexed(Basis basis, ReadAt<T> read) throws ApiException, InterruptedException {
    try {
      return orOlder(basis, read);
    } catch (IndexBehindException e) {
      throw noAnswerYet(e);
    }
  }

  /** The newest proof, once the index has reached it or is not worth waiting for. */
  SharedProof newestIndexed() throws InterruptedException {
    SharedProof proof = desk.newestForFollowers();
    answerer.awaitIndexed(proof);
    return proof;
  }

  /** Makes later reads show at least as much as this proof. */
  void adopt(SharedProof proof) {
    common.adopt(proof);
  }

  boolean isComplete(SharedProof proof, long maxAgeMillis) {
    Published state = desk.published();
    return state != null && proof.claim().completeAt(clock.get(), maxAgeMillis, state.view());
  }

  boolean isProvisional(Basis basis) {
    Published state = desk.published();
    return state == null || attester.label(basis, state, clock.get()).label() == Label.PROVISIONAL;
  }

  static ApiException noAnswerYet(IndexBehindException cause) {
    return new ApiException(
        503, "No answer yet: " + cause.getMessage() + ". Try again soon, or ask another hub.");
  }

  private <T> T read(ReadOptions options, Moment asked, @Nullable Cursor cursor, ReadAt<T> read)
      throws ApiException, InterruptedException, ProofPicker.Lacking {
    try {
      Basis basis = picker.pick(options, asked, cursor, state());
      if (options.fresh() != null) {
        basis = onceIndexed(basis, options, asked.millis() + options.fresh().toMillis());
      }
      boolean fixed = cursor != null || options.at() != null || options.proof() != null;
      return fixed ? read.at(basis) : orOlder(basis, read);
    } catch (IndexBehindException e) {
      throw noAnswerYet(e);
    }
  }

  /**
   * Spends what is left of a fresh read's wait on the index. If the proof grows too old meanwhile,
   * it takes a newer one.
   */
  private Basis onceIndexed(Basis first, ReadOptions options, long deadlineMillis)
      throws ApiException, InterruptedException, ProofPicker.Lacking {
    Basis basis = first;
    while (basis.unmet() == null
        && answerer.becomesIndexed(basis.proof(), timeUntil(deadlineMillis))
        && !basis.proof().claim().completeAt(clock.get(), basis.maxAgeMillis(), state().view())) {
      basis = picker.pick(options.withFresh(timeUntil(deadlineMillis)), clock.get(), null, state());
    }
    return basis;
  }

  private Duration timeUntil(long deadlineMillis) {
    return Duration.ofMillis(Math.max(0, deadlineMillis - clock.get().millis()));
  }

  /** While the index is rebuilt or a catch-up outruns it, an older answer is better than none. */
  private <T> T orOlder(Basis basis, ReadAt<T> read) throws ApiException, InterruptedException {
    try {
      return read.at(basis);
    } catch (IndexBehindException _) {
      return read.at(picker.indexed(basis, index::reflected, state()));
    }
  }

  private Reading answer(
      Question question, @Nullable Cursor cursor, Basis basis, ReadOptions options)
      throws ApiException {
    Answered page = answerer.answer(question, cursor, basis.proof(), () -> isProvisional(basis));
    List<JsonNode> results = opened(page.results(), question);
    Reading reading = finish(basis, page, page.authors(), options.includeProof());
    return reading.results().isEmpty() ? reading : reading.withPage(results, reading.cursor());
  }

  List<JsonNode> opened(List<JsonNode> written, @Nullable Question asked) throws ApiException {
    return erasable.opened(written, asked, state().view());
  }

  /** Labels last, so that neither the wait for the index nor a fault in that time is overlooked. */
  Reading finish(Basis basis, @Nullable Answered page, long[] authors, boolean includeProof)
      throws ApiException {
    reads.increment();
    lastComplete.note(basis.proof().claim());
    picker.keep(basis.proof(), page != null && page.next() != null);
    if (includeProof) {
      sent.add(basis.proof().claim().proof());
    }
    return attester.attest(basis, page, authors, includeProof, state(), clock.get());
  }

  private HubStatus.Counters counters(HubGauges measured, HubView view, Moment now) {
    ProcessUsage usage = ProcessUsage.now();
    return new HubStatus.Counters(
        measured.messagesSent(),
        measured.messagesReceived(),
        measured.packets().bytesSent(),
        measured.packets().bytesReceived(),
        measured.datagrams(),
        HubGauges.linkUse(measured.packets(), measured.links(), view.sync().repeatedBytes()),
        reads.sum(),
        desk.proofsBuilt(),
        usage.cpuMillis(),
        usage.rssBytes(),
        usage.peakRssBytes(),
        now.millis() - started.millis());
  }

  Published state() throws ApiException {
    Published state = desk.published();
    if (state == null) {
      throw new ApiException(503, "The hub is starting. Try again soon, or ask another hub.");
    }
    return state;
  }

  /** Close the API server first, since no read is answered after this. */
  @Override
  public void close() {
    overview.close();
    common.close();
    desk.close();
  }
}
