package muster.hub.attach;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.api.secret.HiddenFile;
import muster.client.read.ApiException;
import muster.client.read.AttachmentStatus;
import muster.client.read.ListedIn;
import muster.client.read.ProtectedJson;
import muster.hub.api.Disclosure;
import muster.hub.api.Kinds;
import muster.hub.api.Reply;
import muster.hub.api.Request;
import muster.hub.api.Role;
import muster.hub.api.Route;
import muster.hub.read.EncryptedCopies;
import muster.hub.read.KeyReader;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.view.Holdings;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Upload;
import muster.protocol.wire.AttachmentMessage.UploadPart;
import muster.protocol.wire.AttachmentMessage.UploadRefused;
import muster.protocol.wire.AttachmentMessage.UploadTaken;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** The API behind {@code fetch}, and behind {@code export} and {@code ingest} of attachments. */
public record AttachmentRoutes(AttachmentLoop loop) {
  /** How long a status goes on counting shares beyond those that save the file. */
  private static final long COUNT_MILLIS = 250;

  /**
   * @param copy the ciphertext that was searched for, if the plain file was never sent
   * @param listed the record that the request names, if that lists the file
   */
  private record Located(
      AttachmentNode.Search search, @Nullable Attached copy, @Nullable ListedIn listed) {
    /** Shares of the same bytes may have been sent for another record than the copy. */
    @Nullable Attached attached() {
      AttachmentNode.Found found = search.found();
      return copy != null || found == null ? copy : found.coding().attached();
    }
  }

  public List<Route> routes() {
    return List.of(
        Route.get(
                "/v1/attachments/{hash}", Role.READ, Set.of("kind", "open", "record"), this::fetch)
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.get(
                "/v1/attachments/status/{hash}", Role.READ, Set.of("kind", "record"), this::status)
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.post("/v1/ingest/attachment", Role.ADMIN, Set.of(), this::ingest)
            .disclosing(Disclosure.NO_RECORDS));
  }

  private Reply status(Request request) throws IOException {
    Located located = findOrItsCopy(request, COUNT_MILLIS);
    AttachmentNode.Found found = located.search.found();
    Roster roster = loop.view().roster();
    Keepers keepers =
        found == null ? Keepers.of(roster, roster.quorum().epoch()) : found.signers().keepers();
    int shares = found == null ? 0 : found.signers().count();
    return Reply.json(
        new AttachmentStatus(
            shares >= keepers.receipts(),
            shares,
            keepers.receipts(),
            keepers.needed(),
            located.copy == null ? null : located.copy.file().hash().hex(),
            protectedRecordOf(request, located),
            isAmbiguous(request, located) ? true : null));
  }

  /** Always as plain bytes: a type that its writer chose could make a browser run it. */
  private Reply fetch(Request request) throws IOException {
    boolean opens = request.flag("open");
    Located located =
        opens
            ? findOrItsCopy(request, 0)
            : new Located(find(request, request.lastSegmentAsHash(), null, 0), null, null);
    AttachmentNode.Search search = located.search;
    AttachmentNode.Found found = search.found();
    if (!search.certain()) {
      throw new ApiException(
          503,
          "No share of that attachment was found, but a hub did not answer or cannot read its disk. Try again.");
    }
    if (found == null) {
      throw new ApiException(
          404,
          "No hub in reach has a share of that attachment. Its unit may not have sent it yet.");
    }
    Coding coding = found.coding();
    if (coding.stripes() > 0) {
      // While a refusal can still say why. The node keeps the stripe for a moment.
      var _ = stripe(coding, 0);
    }
    if (opens && isAmbiguous(request, located)) {
      throw ListedIn.isNeeded();
    }
    JsonNode record = opens ? protectedRecordOf(request, located) : null;
    HiddenFile hidden =
        record == null
            ? null
            : ProtectedJson.fileIn(
                record,
                coding.file().hash(),
                located.listed,
                KeyReader.ofHub(loop.view()).opener(null));
    if (hidden != null) {
      hidden.requireAnswers(request.lastSegmentAsHash(), coding.file().hash());
    }
    return new Reply.Streamed(
        hidden == null
            ? out -> write(coding, out)
            : out -> hidden.decrypt(stored -> write(coding, stored), out));
  }

  /** The record that its reader means may be one that this hub lacks, so no search could tell. */
  private boolean isAmbiguous(Request request, Located located) throws ApiException {
    Attached attached = located.attached();
    List<String> kinds = kindsOf(request);
    return located.listed == null
        && attached != null
        && ListedIn.mayShareItsHash(attached.file().size())
        && loop.view().holdings().rosterBranches().stream()
            .anyMatch(roster ->
                kinds == null
                    ? !roster.protections().isEmpty()
                    : kinds.stream().anyMatch(kind -> roster.protection(kind) != null));
  }

  private @Nullable JsonNode protectedRecordOf(Request request, Located located)
      throws ApiException {
    if (located.listed != null && located.copy == null) {
      return KeyReader.ofHub(loop.view())
          .hiding(request.lastSegmentAsHash(), located.listed.record());
    }
    Attached attached = located.attached();
    if (attached == null || attached.erasable() == null) {
      return null;
    }
    Holdings held = loop.view().holdings();
    return held.branches(attached.unit()).stream()
        .map(branch ->
            KeyReader.ofHub(loop.view())
                .naming(
                    attached.file().hash(), branch, attached.position(), attached.position() + 1))
        .filter(Objects::nonNull)
        .findFirst()
        .or(() -> KeyReader.ofHub(loop.view()).copyNaming(attached))
        .orElseThrow(() ->
            new ApiException(
                503,
                "This hub has yet to get that attachment's record. Try again, or ask another hub."));
  }

  private void write(Coding coding, OutputStream out) throws IOException {
    RunningHash hash = new RunningHash();
    for (int index = 0; index < coding.stripes(); index++) {
      byte[] content = stripe(coding, index).content();
      hash.add(content);
      if (index == coding.stripes() - 1 && !hash.finish().equals(coding.file().hash())) {
        throw new IOException("The shares of " + coding.file().hash() + " give another file.");
      }

      out.write(content);
    }
  }

  private Grid stripe(Coding coding, int index) throws IOException {
    Grid grid = loop.<Grid>await((node, answer) -> node.read(coding, index, answer));
    if (grid == null && isGone(coding, index)) {
      throw new ApiException(
          404,
          "Every hub has answered, and fewer than %d have a share of that attachment. Ingest an export that has it."
              .formatted(coding.needed()));
    }
    if (grid == null) {
      throw new ApiException(
          503,
          "Fewer than %d hubs gave their shares of that attachment. Restore links or hubs, and try again."
              .formatted(coding.needed()));
    }
    return grid;
  }

  /** Whether no hub that may have a share of it is silent, and yet it cannot be rebuilt. */
  private boolean isGone(Coding coding, int index) throws IOException {
    Roster roster = loop.view().roster();
    AttachmentLoop.Question<Boolean> isLost =
        (node, answer) -> {
          if (node.hubsInReach().containsAll(roster.quorum().hubs())) {
            node.isLost(coding, index, answer);
          } else {
            answer.accept(false);
          }
        };
    return loop.awaitedHubs(roster).isEmpty() && Boolean.TRUE.equals(loop.await(isLost));
  }

  private Located findOrItsCopy(Request request, long lingerMillis) throws IOException {
    Hash hash = request.lastSegmentAsHash();
    List<String> kinds = kindsOf(request);
    ListedIn listed = listedIn(request);
    Attached meant =
        listed == null ? null : KeyReader.ofHub(loop.view()).listedBy(listed.record(), hash);
    if (meant == null || (kinds != null && !kinds.contains(meant.kind()))) {
      // An entry that two units wrote lists the files of both, under one id.
      listed = null;
      meant = null;
    }
    Located located = new Located(find(request, hash, meant, lingerMillis), null, listed);
    if (located.search.found() != null || (meant != null && meant.erasable() != null)) {
      return located;
    }
    for (Attached copy : EncryptedCopies.of(hash, loop.view().holdings())) {
      if (located.search.found() == null && (kinds == null || kinds.contains(copy.kind()))) {
        located = new Located(find(request, copy.file().hash(), copy, lingerMillis), copy, listed);
      }
    }
    return located;
  }

  private static @Nullable ListedIn listedIn(Request request) throws ApiException {
    String text = request.text("record");
    try {
      return text == null ? null : ListedIn.parse(text);
    } catch (MalformedException e) {
      throw new ApiException(400, "The parameter record is wrong: " + e.getMessage() + ".");
    }
  }

  /** Null for all. */
  private static @Nullable List<String> kindsOf(Request request) throws ApiException {
    String named = request.text("kind");
    return named != null
        ? List.of(named)
        : request.kinds() instanceof Kinds.Only only ? only.names() : null;
  }

  private AttachmentNode.Search find(
      Request request, Hash hash, @Nullable Attached meant, long lingerMillis) throws IOException {
    List<String> kinds = kindsOf(request);
    Predicate<ShareName> wanted =
        name ->
            meant != null
                ? meant.isCodedAs(name)
                : kinds == null
                    || kinds.stream().anyMatch(kind -> ShareName.tagOf(kind) == name.kind());
    AttachmentNode.Search search = loop.find(hash, wanted, lingerMillis);
    AttachmentNode.Found found = search.found();
    if (found == null || kinds == null || kinds.contains(found.coding().attached().kind())) {
      return search;
    }
    if (request.text("kind") != null) {
      return new AttachmentNode.Search(null, true);
    }
    throw new ApiException(
        403,
        "That attachment is of another kind, and this token reads %s."
            .formatted(request.kinds().text()));
  }

  /** Takes bytes as it would from a unit, and answers with how many of the file's it then has. */
  private Reply ingest(Request request) throws IOException {
    record Brought(Attached attached, long offset, Bytes bytes) {}
    Brought brought =
        request.body(
            "part of an attachment",
            in ->
                new Brought(
                    Attached.read(in),
                    in.count(Attachment.MAX_BYTES),
                    Bytes.read(in, Wire.MAX_RUN_BYTES)));
    byte[] bytes = brought.bytes().toArray();
    AttachmentMessage last =
        loop.<AttachmentMessage>await((node, answer) -> {
          List<AttachmentMessage> replies = new ArrayList<>();
          AtomicReference<Consumer<AttachmentMessage>> listener =
              new AtomicReference<>(replies::add);
          Consumer<AttachmentMessage> reply =
              message -> Objects.requireNonNull(listener.get()).accept(message);
          ShareName name = brought.attached().name(0, 0);
          long id = name.hash().w0() ^ name.kind();
          for (int at = 0; at < bytes.length; at += AttachmentMessage.PART_BYTES) {
            byte[] part =
                Arrays.copyOfRange(
                    bytes, at, Math.min(bytes.length, at + AttachmentMessage.PART_BYTES));
            node.fromUnit(
                UnitId.ROSTER, new UploadPart(id, brought.offset() + at, Bytes.of(part)), reply);
          }
          if (replies.isEmpty()) {
            node.fromUnit(UnitId.ROSTER, new Upload(id, brought.attached()), reply);
          }
          // Once the hub has the whole file, the answer is how the spreading ends.
          Consumer<AttachmentMessage> conclude =
              message -> {
                if (!(message instanceof UploadTaken taken
                    && taken.bytes() >= brought.attached().file().size())) {
                  answer.accept(message);
                }
              };
          listener.set(conclude);
          replies.reversed().stream().limit(1).forEach(conclude);
        });
    return switch (Objects.requireNonNull(last)) {
      case UploadRefused refused ->
          throw new ApiException(503, "The attachment is not saved: " + refused.reason() + ".");
      case UploadTaken taken -> Reply.json(new AttachmentStatus.Taken(taken.bytes(), false));
      default -> Reply.json(new AttachmentStatus.Taken(brought.attached().file().size(), true));
    };
  }
}
