package muster.hub.api;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.function.LongFunction;
import muster.client.read.ApiException;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Reply} to a connection as HTTP. */
final class Responses {
  private static final System.Logger LOG = System.getLogger(Responses.class.getName());
  private static final int CHUNK_BYTES = 128 << 10;

  /** The console loads nothing from elsewhere, and no text can become a script. */
  private static final String CONTENT_POLICY =
      "default-src 'self'; img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private Responses() {}

  /** Only queues the reply. */
  static ChannelFuture send(ChannelHandlerContext context, Reply.Whole reply, boolean keepAlive) {
    var response =
        new DefaultFullHttpResponse(
            HTTP_1_1, HttpResponseStatus.valueOf(reply.status()), reply.body());
    HttpUtil.setContentLength(response, reply.body().readableBytes());
    return context.writeAndFlush(withHeaders(response, reply.type(), keepAlive));
  }

  /** Blocks until the events end. {@code leases} gives the memory for so many bytes, or null. */
  static ChannelFuture events(
      ChannelHandlerContext context,
      Reply.EventSource source,
      LongFunction<ApiMemory.@Nullable Lease> leases,
      boolean keepAlive) {
    return chunked(
        context,
        "text/event-stream",
        keepAlive,
        head -> {
          try {
            for (ChannelFuture sent = head; sent.await().isSuccess(); ) {
              sent = sendEvent(context, source.next(), leases);
            }
          } catch (ApiException e) {
            var refusal = Map.of("code", e.httpStatus(), "error", String.valueOf(e.getMessage()));
            var _ = context.write(new DefaultHttpContent(event("event: refused", refusal)));
          }
        });
  }

  /** One server-sent event: a line such as its id, and then its data as JSON. */
  static ByteBuf event(String line, Object data) {
    return Unpooled.wrappedBuffer(
        Unpooled.wrappedBuffer((line + "\ndata: ").getBytes(UTF_8)),
        ReplyJson.of(data),
        Unpooled.wrappedBuffer(new byte[] {'\n', '\n'}));
  }

  private static ChannelFuture sendEvent(
      ChannelHandlerContext context, ByteBuf event, LongFunction<ApiMemory.@Nullable Lease> leases)
      throws ApiException {
    ApiMemory.Lease lease = leases.apply(event.readableBytes());
    if (lease == null) {
      event.release();
      throw new ApiException(503, ApiMemory.FULL);
    }
    return context.writeAndFlush(new DefaultHttpContent(event)).addListener(_ -> lease.close());
  }

  /** Blocks while the reply is written. */
  static ChannelFuture stream(
      ChannelHandlerContext context, Reply.Writer writer, boolean keepAlive) {
    return chunked(
        context,
        Reply.BINARY,
        keepAlive,
        head -> {
          var out = new BufferedOutputStream(new Chunks(context, head), CHUNK_BYTES);
          writer.writeTo(out);
          out.flush();
        });
  }

  private interface Body {
    void sendAfter(ChannelFuture head) throws IOException, InterruptedException;
  }

  private static ChannelFuture chunked(
      ChannelHandlerContext context, String type, boolean keepAlive, Body body) {
    var response = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(response, true);
    ChannelFuture head = context.writeAndFlush(withHeaders(response, type, keepAlive));
    try {
      body.sendAfter(head);
      return context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (context.channel().isActive()) {
        LOG.log(Level.WARNING, "A streamed reply failed part-way", e);
      }
      return context.newFailedFuture(e);
    }
  }

  private static HttpResponse withHeaders(HttpResponse response, String type, boolean keepAlive) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, type)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
        .set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    HttpUtil.setKeepAlive(response, keepAlive);
    return response;
  }

  /** Keeps one chunk in flight, so a slow reader slows the writer and fills no memory. */
  private static final class Chunks extends OutputStream {
    private final ChannelHandlerContext context;
    private ChannelFuture inFlight;

    Chunks(ChannelHandlerContext context, ChannelFuture inFlight) {
      this.context = context;
      this.inFlight = inFlight;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        if (!inFlight.await().isSuccess()) {
          throw new IOException("The reader went away", inFlight.cause());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("The hub is stopping", e);
      }
      inFlight =
          context.writeAndFlush(
              new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
    }
  }
}
