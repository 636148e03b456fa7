package muster.client.read;

import static muster.client.read.HubReplies.NOT_A_HUB;
import static muster.client.read.HubReplies.json;
import static muster.client.read.HubReplies.whole;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.ClusterToken;
import muster.api.DeviceClaims;
import muster.api.ReadableKinds;
import muster.api.TokenGrant;
import muster.api.mirror.MirrorRequest;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.api.secret.KeyState;
import muster.api.secret.Keyring;
import muster.api.secret.RecordOpener;
import muster.api.secret.WantedKey;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.claim.ErasureNotice;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Reads from one hub, or with a cluster token's file from whichever hub serves. Calls block, and
 * any number of threads may share a client. A hub's refusal is an {@link ApiException}; a
 * provisional answer is not a refusal.
 */
public final class HubClient implements HubReads {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final ReadConnection connection;
  private final @Nullable ClusterToken token;
  private final boolean remote;
  private final ReadRequests reads = new ReadRequests();

  private volatile Reading.@Nullable CutOff lastCutOff;
  private volatile RecordOpener opener = opener(null);

  /** {@code timeout} bounds connecting and each silence, beyond any wait that a read asks for. */
  public HubClient(ApiAccess access, Duration timeout) throws IOException {
    this(access, timeout, true, _ -> {});
  }

  private HubClient(
      ApiAccess access, Duration timeout, boolean lasting, Consumer<ClusterHubs> changed)
      throws IOException {
    ClusterHubs hubs = access.cluster();
    this.token = ClusterToken.parse(access.token());
    this.remote = hubs != null || access.url().startsWith("https:");
    this.connection =
        hubs == null
            ? new HubConnection(access, timeout)
            : new ClusterConnection(
                new KnownHubs(access, hubs, timeout, changed), timeout, lasting);
  }

  /**
   * A client for a hub's folder, a copy of its {@code api.json}, or a cluster token's file, in
   * which it keeps the list of hubs up to date.
   */
  public static HubClient open(Path hub) throws IOException {
    return open(hub, null, true);
  }

  /** {@code home} stands in if a cluster token's file names none. */
  public static HubClient open(Path hub, @Nullable String home, boolean lasting)
      throws IOException {
    ApiAccess access = ApiAccess.read(hub).orHome(home);
    return new HubClient(access, DEFAULT_TIMEOUT, lasting, hubs -> ApiAccess.update(hub, hubs));
  }

  /** Gets ready to parse replies, which is slow in a new JVM. No program need call it. */
  public static void prepareJson() {
    Stream.of(Reading.class, ApiAccess.class).forEach(ApiJson.MAPPER::readerFor);
  }

  /** The same for the HTTP library. */
  public static void prepareHttp() {
    HubConnection.prepare();
  }

  /** From now on it also opens the kinds that are sealed to this key. Erasable ones need none. */
  public HubClient readAs(@Nullable SigningKey reader) {
    opener = opener(reader);
    return this;
  }

  @Override
  public RecordOpener opener(@Nullable SigningKey reader) {
    return new RecordOpener(
        wanted ->
            RecordKeys.checked(wanted, this::keysByItsWord, () -> Erasures.onAny(rosterBranches())),
        reader == null ? _ -> Keyring.EMPTY : new ReaderKeys(reader, this));
  }

  /** Whether it reads over a network, and not from a hub on this machine. */
  public boolean isRemote() {
    return remote;
  }

  /** Whether one request may be answered by another hub than the last. */
  public boolean moves() {
    return connection instanceof ClusterConnection;
  }

  @Override
  public @Nullable TokenGrant grant() {
    return token == null ? null : token.grant();
  }

  /**
   * Lets the next read get only the changes from a proof that an earlier client got from this hub.
   * A client does that by itself with its own last proof.
   */
  public void startFrom(Proof proof) {
    reads.startFrom(proof);
  }

  @Override
  public Reading query(Question question, ReadOptions options) throws IOException {
    Reading page =
        read(options, question.cursor(), (hub, asked) -> reads.query(hub, question, asked));
    ProtectedJson.open(page.results(), opener);
    ProtectedJson.compareAgain(page.results(), question);
    return question.subject() instanceof Question.Keyed keyed && keyed.history()
        ? page
        : SharedNames.settle(page, this);
  }

  /**
   * One page of the records since a cursor. Of the options, only the age and the wait may be set.
   *
   * @param since null to start now
   */
  public Changes changes(ChangeFilter filter, @Nullable FeedCursor since, ReadOptions options)
      throws IOException {
    return opened(
        connection.changes(
            options,
            (hub, asked) ->
                json(
                    ReadRequests.openChanges(hub, "/v1/changes", filter, since, asked),
                    Changes.class)));
  }

  private Reading read(
      ReadOptions options, @Nullable String cursor, ReadConnection.Read<Reading> read)
      throws IOException {
    Reading reading = connection.read(options, cursor, read);
    lastCutOff = reading.cutOff();
    return reading;
  }

  /** Whether the last answer came from a hub that is too far cut off to have records saved. */
  public boolean saidItCannotSave() {
    Reading.CutOff said = lastCutOff;
    return said != null && !said.canSave();
  }

  private Changes opened(Changes page) throws IOException {
    ProtectedJson.open(page.reading().results(), opener);
    return page;
  }

  /** The same pages, as they come. */
  public ChangeStream follow(ChangeFilter filter, @Nullable FeedCursor since, ReadOptions options)
      throws IOException {
    ChangeStream pages = connection.follow(filter, since, options);
    return new ChangeStream() {
      @Override
      public Changes next() throws IOException {
        return opened(pages.next());
      }

      @Override
      public void close() throws IOException {
        pages.close();
      }
    };
  }

  /**
   * One page of the kinds that the token may read, each as a result with the field {@code kind}.
   */
  public Reading kinds(@Nullable String cursor, ReadOptions options) throws IOException {
    return connection.read(
        options, cursor, (hub, asked) -> ReadRequests.kindsAt(hub, cursor, asked));
  }

  /** The kinds of this page and of all that follow it. */
  public List<String> allKinds(Reading first) throws IOException {
    List<String> kinds = new ArrayList<>();
    for (Reading page = first; ; page = kinds(page.cursor(), ReadOptions.RECENT)) {
      page.results().forEach(result -> kinds.add(result.path("kind").asText()));
      if (page.cursor() == null) {
        return kinds;
      }
    }
  }

  @Override
  public List<String> allKinds(ReadOptions options) throws IOException {
    return allKinds(kinds(null, options));
  }

  @Override
  public RecentIntake intake(Duration within) throws IOException {
    return get("/v1/intake", Map.of("within_ms", within.toMillis()), RecentIntake.class);
  }

  @Override
  public @Nullable String nameIfCutOff() throws IOException {
    Reading label = kinds(null, ReadOptions.RECENT);
    return label.cutOff() == null ? null : label.hub();
  }

  @Override
  public void ping() throws IOException {
    status();
  }

  @Override
  public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) throws IOException {
    byte[] body = new Encoder().list(asked, ShownRecord.Sought::write).toByteArray();
    return Decoder.whole(
        connection.atMakerOf(
            proof.hex(), hub -> whole(hub.open("/v1/records", Map.of(), body, Duration.ZERO))),
        in -> in.list(asked.size(), ShownRecord::read));
  }

  @Override
  public Reading prove(ReadOptions options) throws IOException {
    return read(options, null, reads::prove);
  }

  /**
   * Has other hubs sign the answers of a file that was just read here, best with {@link
   * ReadOptions#confirmable}.
   *
   * @param withNewest see {@link ConfirmationReply#newest}
   */
  @Override
  public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest)
      throws IOException {
    return new WitnessRequests(connection).confirm(file, wait, withNewest);
  }

  /**
   * A short proof of version 1, of complete readings that cite one proof, best read with {@link
   * ReadOptions#confirmable}. Check it with {@code ShortVerdict}.
   *
   * @throws MalformedException if the hub sends something else
   */
  public ShortProof shorten(List<Evidence> readings, Duration wait) throws IOException {
    return new WitnessRequests(connection).shorten(readings, wait);
  }

  /**
   * Asks all of some queries in one request, and for a short proof of version 2. That takes the
   * roster at level 0.5. Check the proof with {@code ShortVerdict}.
   *
   * @param wait for other hubs' signatures, once this hub's copy is complete
   * @throws MalformedException if the hub sends something else
   */
  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws IOException {
    ShortReply reply = new WitnessRequests(connection).proveShort(request, options, wait, reads);
    lastCutOff = reply.label().cutOff();
    return reply;
  }

  /**
   * What {@code check} makes of the patch to a mirror's next edition. If it throws, another hub is
   * asked.
   */
  public <T> T mirror(MirrorRequest request, Function<byte[], T> check) throws IOException {
    return connection.atAny(hub ->
        check.apply(
            whole(
                hub.open("/v1/mirror", Map.of(), request.toBytes(), ReadOptions.MAX_FRESH, true))));
  }

  /** Gives a hub one parcel of a pouch, and asks some others if its reply is not {@code good}. */
  public ParcelReply deliver(Parcel parcel, Predicate<ParcelReply> good) throws IOException {
    boolean mayBeLong = parcel.label() instanceof Parcel.ForMirror;
    return connection.atBest(
        good,
        hub ->
            Decoder.whole(
                whole(
                    hub.open(
                        "/v1/pouch", Map.of(), parcel.toBytes(), ReadOptions.MAX_FRESH, mayBeLong)),
                ParcelReply::read));
  }

  /**
   * The whole frontier of a short proof that has its sizes.
   *
   * @throws MalformedException if the hub sends another
   */
  public Frontier frontierOf(ShortProof proof) throws IOException {
    return new WitnessRequests(connection).frontierOf(proof);
  }

  /**
   * The bytes of a proof that an answer cited. A hub keeps only its recent proofs, so ask soon, or
   * use {@link ReadOptions#withProof()}.
   */
  public byte[] proof(Hash hash) throws IOException {
    return connection.atMakerOf(hash.hex(), hub -> ReadRequests.proofAt(hub, hash.hex()));
  }

  /** Has the hub that gave this proof print a whole answer at it. */
  public LabelledCsv csv(Question question, Hash proof) throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    question.withLimit(0).addTo(parameters);
    parameters.put("proof", proof.hex());
    parameters.put("format", "labelled_csv");
    return connection.atMakerOf(
        proof.hex(),
        hub -> LabelledCsv.read(hub.open("/v1/query", parameters, null, ReadOptions.MAX_FRESH)));
  }

  /** Whether enough hubs sign, now, for their shares of an attachment of that kind or of any. */
  public AttachmentStatus attachmentStatus(Hash hash, @Nullable String kind) throws IOException {
    return new AttachmentRequests(connection).status(hash, kind);
  }

  /**
   * Writes out an attachment in bounded memory, and returns its size.
   *
   * @throws IOException also if the bytes have another hash, so use none until it has returned
   */
  public long fetch(Hash hash, OutputStream out) throws IOException {
    return fetch(hash, null, out);
  }

  /** The same for the attachment of one record, which a protected file of a few bytes may need. */
  public long fetch(Hash hash, @Nullable ListedIn listed, OutputStream out) throws IOException {
    return new AttachmentRequests(connection).fetch(hash, listed, opener, out);
  }

  /** The same, but a protected record's file stays encrypted. */
  public long fetchAsStored(Hash hash, OutputStream out) throws IOException {
    return new AttachmentRequests(connection).fetchAsStored(hash, out);
  }

  /** Gives the hub part of an attachment, as spec/attachments.md says. It needs the role admin. */
  public AttachmentStatus.Taken ingestAttachment(byte[] part) throws IOException {
    return json(
        connection.<InputStream>atAny(hub ->
            hub.open("/v1/ingest/attachment", Map.of(), part, AttachmentStatus.LONGEST_WAIT, true)),
        AttachmentStatus.Taken.class);
  }

  /** The hub's reply to a GET, unchecked, for a page that reads the HTTP API through a unit. */
  public InputStream relay(String path, Map<String, List<String>> parameters) throws IOException {
    return connection.open(path, new LinkedHashMap<>(parameters), null, ReadOptions.MAX_FRESH);
  }

  public HubStatus status() throws IOException {
    return get("/v1/status", Map.of(), HubStatus.class);
  }

  public DeviceClaims admittedDevices() throws IOException {
    return Decoder.whole(
        whole(connection.open(DeviceClaims.PATH, Map.of(), null, Duration.ZERO)),
        DeviceClaims::read);
  }

  /** The hub passes over the claims that its roster does not bear out. */
  public void admitDevices(DeviceClaims claims) throws IOException {
    connection.open(DeviceClaims.PATH, Map.of(), claims.toBytes(), Duration.ZERO).close();
  }

  public ReadableKinds readableKinds() throws IOException {
    return get(ReadableKinds.PATH, Map.of(), ReadableKinds.class);
  }

  /** How every hub is, as this one has just asked them. */
  public HubHealth.Roll hubs() throws IOException {
    return get("/v1/hubs", Map.of(), HubHealth.Roll.class);
  }

  /** The status with a line for each unit. */
  public HubStatus rollCall() throws IOException {
    return get("/v1/status", Map.of("units", true), HubStatus.class);
  }

  /**
   * Has the hub sample up to that many stripes, of one unit's log or of all. It needs a token with
   * the role audit.
   */
  public Availability sample(@Nullable String unit, int stripes) throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    parameters.put("unit", unit);
    parameters.put("stripes", stripes);
    return json(
        connection.open("/v1/sample", parameters, null, Duration.ofMinutes(1)), Availability.class);
  }

  /** The hub as a checker's {@code Audit} asks it. It needs a token with the role audit. */
  public AuditedHub auditSource() {
    return new AuditedHub(connection, this);
  }

  /** Every branch of the hub's roster, each checked against the authority's signature. */
  public List<SignedRoster> roster() throws IOException {
    return connection.readRoster(SignedRoster::readFrom);
  }

  /** The same, without their signatures. */
  public List<Roster> rosterBranches() throws IOException {
    return roster().stream().map(SignedRoster::roster).toList();
  }

  /**
   * The keys of protected records, in order. Each is checked against its record's hash of it, and
   * each erasure against the authority's orders.
   *
   * @throws IOException also if a key is withheld or false
   */
  @Override
  public List<KeyState> recordKeys(Hash cluster, List<WantedKey> wanted) throws IOException {
    return connection.atAny(hub -> new KeyRequests(hub).checked(cluster, wanted));
  }

  /** What the hub says of those records' keys, in order and unchecked. */
  public List<RecordKeys.Said> keysByItsWord(List<RecordId> ids) throws IOException {
    return connection.atAny(hub -> new KeyRequests(hub).say(ids));
  }

  /**
   * What this hub, and each that it has a link with, signs now of the orders that it has carried
   * out.
   */
  public List<ErasureNotice> erasureReports(long nonce) throws IOException {
    byte[] reply =
        whole(connection.open("/v1/erased", Map.of("nonce", nonce), null, Duration.ofSeconds(10)));
    try {
      return Decoder.whole(reply, in -> in.list(Roster.MAX_HUBS, ErasureNotice::read));
    } catch (MalformedException e) {
      throw new IOException(NOT_A_HUB, e);
    }
  }

  /** What the hub says that it holds, with no proof. */
  public Frontier frontier() throws IOException {
    return connection.readRoster(TransferReader::frontier);
  }

  /** How many hubs hold that prefix of the roster. */
  public RosterCopies rosterCopies(Entry roster) throws IOException {
    Map<String, @Nullable Object> parameters =
        Map.of("size", roster.size(), "root", roster.root().hex());
    return get("/v1/roster/copies", parameters, RosterCopies.class);
  }

  /** A transfer file of the hub's records, or those beyond a frontier. It needs the role audit. */
  public InputStream export(@Nullable Frontier since) throws IOException {
    return export(since, false);
  }

  /** The same. With {@code lastCopy} and the role admin, a hub that is lost gives its keys too. */
  public InputStream export(@Nullable Frontier since, boolean lastCopy) throws IOException {
    Map<String, Object> parameters = lastCopy ? Map.of("last_copy", "true") : Map.of();
    return connection.open(
        "/v1/export",
        parameters,
        since == null ? null : Encoder.bytesOf(since::write),
        Duration.ZERO);
  }

  /**
   * Gives the hub runs, within the limits in {@link Ingested}. It needs the role admin. The hub
   * answers 409 if they have a roster that is not whole, or that would stop saving or proving.
   */
  public Ingested ingest(List<Run> runs) throws IOException {
    return ingest(runs, Map.of());
  }

  private Ingested ingest(List<Run> runs, Map<String, Object> parameters) throws IOException {
    byte[] body = new Encoder().list(runs, Run::write).toByteArray();
    return json(connection.open("/v1/ingest", parameters, body, Duration.ZERO), Ingested.class);
  }

  /** The same for runs whose roster is already published, or has passed the check. */
  public Ingested ingestChecked(List<Run> runs) throws IOException {
    return ingest(runs, Map.of("checked", true));
  }

  private <T> T get(String path, Map<String, @Nullable Object> parameters, Class<T> type)
      throws IOException {
    return json(connection.open(path, parameters, null, Duration.ZERO), type);
  }
}
