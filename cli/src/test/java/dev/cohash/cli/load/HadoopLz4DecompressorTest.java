package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.metadata.CompressionCodec;
import java.nio.ByteBuffer;
import java.util.Random;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HadoopLz4DecompressorTest {
  /** A {@code blockCount} of 0 stands for a page without a frame. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoresSmallPages(int blockCount) {
    LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    Random random = new Random(1);
    try (HardwoodContext context =
        HadoopLz4Decompressor.installDecompressor(HardwoodContext.create(0))) {
      Decompressor decompressor =
          HardwoodContextImpl.of(context)
              .decompressorFactory()
              .getDecompressor(CompressionCodec.LZ4);
      for (int iteration = 0; iteration < 20_000; iteration++) {
        byte[] expected = new byte[2 * random.nextInt(1, 24)];
        for (int index = 0; index < expected.length; index++) {
          expected[index] = (byte) (random.nextInt(3) == 0 ? random.nextInt() : 0);
        }
        ByteBuffer page = ByteBuffer.allocate(256);
        if (blockCount == 0) {
          page.put(compressor.compress(expected));
        } else {
          page.putInt(expected.length);
          int size = expected.length / blockCount;
          for (int offset = 0; offset < expected.length; offset += size) {
            byte[] block = compressor.compress(expected, offset, size);
            page.putInt(block.length).put(block);
          }
        }

        byte[] actual =
            HardwoodContextImpl.of(context)
                .decode(
                    buffers ->
                        decompressor.decompress(
                            page.flip(), expected.length, new byte[expected.length], buffers));
        assertThat(actual).isEqualTo(expected);
      }
    }
  }
}
