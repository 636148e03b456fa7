package muster.hub.api;

import java.net.HttpURLConnection;
import java.time.InstantSource;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import muster.api.pouch.MirrorOrder;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.client.read.ApiException;
import muster.hub.net.CarriedSession;
import muster.hub.read.Reads;
import muster.io.folder.NodeFolder;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.share.Attached;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/pouch}: the one place where a hub takes what a courier brings. */
public final class PouchRoute {
  private final SigningKey key;
  private final Supplier<@Nullable HubView> views;
  private final LongFunction<CarriedSession> sessions;
  private final BiFunction<DeviceClaim, @Nullable Message, HubMessage.@Nullable Refused> devices;
  private final Reads reads;
  private final ClusterTokens cluster;
  private final Tokens tokens;
  private final ReadLog log = new ReadLog();

  /**
   * An edition takes a core for a while, and a courier may bring the same order again and again.
   */
  private final Semaphore editions = new Semaphore(1, true);

  public PouchRoute(
      NodeFolder hub,
      Supplier<@Nullable HubView> views,
      LongFunction<CarriedSession> sessions,
      BiFunction<DeviceClaim, @Nullable Message, HubMessage.@Nullable Refused> devices,
      Reads reads,
      ClusterTokens cluster) {
    this.key = hub.key();
    this.views = views;
    this.sessions = sessions;
    this.devices = devices;
    this.reads = reads;
    this.cluster = cluster;
    this.tokens = new Tokens(hub.path(), InstantSource.system(), cluster);
  }

  public static Route route(Route.Handler handler) {
    return Route.post("/v1/pouch", Role.COURIER, Set.of(), handler)
        .disclosing(Disclosure.NO_RECORDS);
  }

  public Reply take(Request request) throws ApiException, InterruptedException {
    Parcel parcel = request.body("a parcel", Parcel::read);
    if (views.get() == null) {
      throw new ApiException(503, "The hub is starting. Ask again.");
    }
    ParcelReply reply;
    try {
      reply = answer(parcel, parcel.sender(roster()));
    } catch (MalformedException e) {
      reply = new ParcelReply.Declined(String.valueOf(e.getMessage()));
    }
    return Reply.binary(reply.toBytes());
  }

  private ParcelReply answer(Parcel parcel, VerifyingKey sender)
      throws ApiException, InterruptedException {
    MalformedException.require(
        !Objects.requireNonNull(roster().unit(parcel.unit())).revoked(),
        "its unit has been revoked");
    byte[] plain = parcel.open(key);
    UnitMessage.Append records =
        parcel.label() instanceof Parcel.ForMirror || parcel.label() instanceof Parcel.FilePart
            ? null
            : Decoder.whole(plain, UnitMessage.Append::read);
    HubMessage.Refused refusal =
        parcel.claim() == null ? null : devices.apply(parcel.claim(), records);
    if (refusal != null) {
      return new ParcelReply.Declined(refusal.text());
    }
    if (parcel.label() instanceof Parcel.ForMirror) {
      return edition(Decoder.whole(plain, MirrorOrder::read), parcel.unit(), sender);
    }
    try (CarriedSession session = sessions.apply(parcel.unit())) {
      ParcelSender proxy = new ParcelSender(session, this::roster);
      Decoder in = new Decoder(plain);
      return parcel.label() instanceof Parcel.FilePart part
          ? proxy.file(Attached.read(in), part, in.bytes(Parcel.CONTENT_BYTES))
          : proxy.records(Objects.requireNonNull(records).run());
    }
  }

  /** By the unit's token, and not the courier's. */
  private ParcelReply edition(MirrorOrder order, long unit, VerifyingKey sender)
      throws ApiException, InterruptedException {
    VerifyingKey holder = order.holderFor(unit, roster().cluster());
    Grant grant = tokens.grantOf(cluster.completed(order.token(), holder));
    MalformedException.require(
        grant.role().includes(Role.READ), "its token is wrong, expired or revoked");
    editions.acquire();
    try {
      KindGuard.requireScope(grant.kinds(), order.request().scope());
      order
          .request()
          .scope()
          .areas()
          .forEach(area -> log.read(grant.name(), ReadLog.kind(area.kind())));
      return new MirrorOrder.Filled(order, Bytes.of(reads.mirror(order.request())))
          .sealedTo(sender);
    } catch (ApiException e) {
      if (e.httpStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
        throw e;
      }
      // The refusal could name a kind, which the courier is not to learn.
      return new ParcelReply.Declined(
          "its scope is too large, its token may not read it, or the roster is below level 0.5");
    } finally {
      editions.release();
    }
  }

  private Roster roster() {
    return Objects.requireNonNull(views.get()).roster();
  }
}
