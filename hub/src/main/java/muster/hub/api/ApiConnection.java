package muster.hub.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import muster.api.serve.UnauthenticatedConnections;
import muster.hub.index.Caller;
import org.jspecify.annotations.Nullable;

/** One reader's connection: answers its requests one at a time, in order, off the event loop. */
final class ApiConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int MAX_PIPELINED = 16;
  private static final int MAX_PIPELINED_BY_STRANGERS = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Call(
      String method,
      String uri,
      @Nullable String authorization,
      @Nullable String lastEventId,
      byte[] body,
      ApiMemory.Lease bodyLease,
      boolean takesGzip,
      boolean takesChunks,
      boolean keepAlive) {}

  private final Router router;
  private final Executor workers;
  private final ApiMemory memory;
  private final BodyLeases bodies;
  private final UnauthenticatedConnections strangers;
  private final Caller caller = new Caller();

  /** The first is being answered. Touched only on the event loop. */
  private final Queue<Call> calls = new ArrayDeque<>();

  ApiConnection(
      Router router,
      Executor workers,
      ApiMemory memory,
      BodyLeases bodies,
      UnauthenticatedConnections strangers) {
    this.strangers = strangers;
    this.router = router;
    this.workers = workers;
    this.memory = memory;
    this.bodies = bodies;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    int most = strangers.has(context.channel()) ? MAX_PIPELINED_BY_STRANGERS : MAX_PIPELINED;
    if (calls.size() >= most || request.decoderResult().isFailure()) {
      hangUp(context);
      return;
    }
    boolean takesChunks = request.protocolVersion().compareTo(HttpVersion.HTTP_1_1) >= 0;
    calls.add(
        new Call(
            request.method().name(),
            request.uri(),
            request.headers().get(HttpHeaderNames.AUTHORIZATION),
            request.headers().get("last-event-id"),
            ByteBufUtil.getBytes(request.content()),
            bodies.take(),
            Gzip.isTakenBy(request),
            takesChunks,
            takesChunks && HttpUtil.isKeepAlive(request)));
    if (calls.size() == 1) {
      answerFirst(context);
    }
  }

  private void answerFirst(ChannelHandlerContext context) {
    Call call = calls.element();
    workers.execute(() -> caller.serve(() -> answer(context, call)));
  }

  private void answer(ChannelHandlerContext context, Call call) {
    ApiMemory.Lease lease = memory.emptyLease(call.authorization);
    Reply reply =
        router.answer(
            call.method, call.uri, call.authorization, call.lastEventId, call.body, lease);
    if (!lease.resize(reply.heldBytes())) {
      lease.close();
      reply.discard();
      reply = ApiMemory.refusal();
    }
    send(context, call, reply)
        .addListener(done -> {
          call.bodyLease.close();
          lease.close();
          finish(context, done.isSuccess() && call.keepAlive);
        });
  }

  private ChannelFuture send(ChannelHandlerContext context, Call call, Reply reply) {
    return switch (reply) {
      case Reply.Whole whole -> Responses.send(context, whole, call.takesGzip, call.keepAlive);
      case Reply.Streamed streamed ->
          Responses.stream(context, streamed, call.takesGzip, call.takesChunks, call.keepAlive);
      case Reply.Events(Reply.EventSource source) ->
          Responses.events(
              context,
              source,
              bytes -> memory.lease(call.authorization, bytes),
              call.takesChunks,
              call.keepAlive);
    };
  }

  private void finish(ChannelHandlerContext context, boolean goOn) {
    if (!goOn || !context.channel().isActive()) {
      hangUp(context);
      return;
    }
    calls.remove();
    if (!calls.isEmpty()) {
      answerFirst(context);
    }
  }

  /** The request in progress frees its own memory, as soon as its reply fails to go out. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    caller.hangUp();
    calls.stream().skip(1).forEach(call -> call.bodyLease.close());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // Netty raises the first event even while a long reply is going out.
    if (event instanceof IdleStateEvent idle && !idle.isFirst() && !awaitsHub(context.channel())) {
      hangUp(context);
    }
  }

  /** Whether a request is in progress, and its reader has taken all that was sent. */
  private boolean awaitsHub(Channel channel) {
    return !calls.isEmpty()
        && channel.bytesBeforeUnwritable() >= channel.config().getWriteBufferHighWaterMark();
  }

  static void hangUp(ChannelOutboundInvoker connection) {
    var _ = connection.close();
  }

  /** A reset or a failed handshake concerns this reader alone. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    hangUp(context);
  }
}
