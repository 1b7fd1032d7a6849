<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.cohash</groupId>
    <artifactId>cohash</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>cohash-load</artifactId>
  <description>Routes, checks, stages and commits load batches.</description>

  <dependencies>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-metadata</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-dispatch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-node</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
