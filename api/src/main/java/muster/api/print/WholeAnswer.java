package muster.api.print;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import muster.api.Futures;
import muster.client.read.ApiException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import org.jspecify.annotations.Nullable;

/** The pages of one answer, all at the first one's frontier. It reads one page ahead. */
public final class WholeAnswer implements AutoCloseable {
  private final ExecutorService ahead = Executors.newVirtualThreadPerTaskExecutor();
  private final PageSource source;
  private final Question question;
  private final @Nullable String root;
  private @Nullable Future<Reading> coming;

  public WholeAnswer(PageSource source, Question question, Reading first) {
    this.source = source;
    this.question = question;
    root = rootOf(first);
    coming = CompletableFuture.completedFuture(first);
  }

  /** Null after the last. */
  public @Nullable Reading nextPage() throws IOException {
    if (coming == null) {
      return null;
    }
    Reading page = Futures.resultOf(coming);
    if (!Objects.equals(root, rootOf(page))) {
      throw new ApiException(
          HttpURLConnection.HTTP_CONFLICT,
          "The hub withdrew its proof part-way through the answer. Ask again, or ask another hub.");
    }
    String cursor = page.cursor();
    coming =
        cursor == null
            ? null
            : ahead.submit(() -> source.query(question.withCursor(cursor), ReadOptions.RECENT));
    return page;
  }

  /** A result of that page, with the candidates that the page had left out. */
  public JsonNode filledIn(JsonNode listed, Reading page) throws IOException {
    JsonNode result = withAllCandidates(listed, page);
    OmittedCandidates.fill(result, page, source, question.blobs());
    return result;
  }

  /** The same in less memory: those of a very large row are named, and marked as omitted. */
  public JsonNode withAllCandidates(JsonNode listed, Reading page) throws IOException {
    return question.subject() instanceof Question.ContestedKeys
        ? OmittedCandidates.wholeValue(listed, page, source, question.blobs())
        : listed;
  }

  /** Waits for a page that is being read, since an interrupt would close the files under it. */
  @Override
  public void close() {
    ahead.close();
  }

  /** Not the proof, since another hub may go on at the same frontier. */
  private static @Nullable String rootOf(Reading page) {
    return page.evidence() == null ? null : page.root();
  }
}
