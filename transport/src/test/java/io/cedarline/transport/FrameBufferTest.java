package io.cedarline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameBufferTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FrameBuffer buffer = new FrameBuffer(channel);

  private void addFrame(long requestId, int byteCount) {
    buffer.addFrame(
        Frame.Kind.RESPONSE, requestId, output -> output.writeBytes(new byte[byteCount]));
  }

  private List<Long> decodeRequestIds() {
    channel.runPendingTasks();
    EmbeddedChannel receiver = new EmbeddedChannel(new FrameDecoder());
    receiver.writeInbound(channel.outboundMessages().toArray());
    return receiver.inboundMessages().stream().map(frame -> ((Frame) frame).requestId()).toList();
  }

  @Test
  void consecutiveFramesShareAWrite() {
    addFrame(1, 10);
    addFrame(2, 3 * FrameBuffer.FLUSH_BYTES);
    addFrame(3, 10);
    addFrame(4, 1000);
    assertThat(decodeRequestIds()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(channel.outboundMessages()).hasSize(2);
  }

  @Test
  void failedEncoderDamagesNoOtherFrame() {
    addFrame(1, 10);
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                buffer.addFrame(
                    Frame.Kind.RESPONSE,
                    2,
                    _ -> {
                      throw new IllegalStateException();
                    }));
    addFrame(3, 10);
    assertThat(decodeRequestIds()).containsExactly(1L, 3L);
  }
}
