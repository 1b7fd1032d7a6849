/** The file loader: reads CSV and Parquet on the client, and sends load batches through COPY. */
@NullMarked
package dev.cohash.cli.load;

import org.jspecify.annotations.NullMarked;
