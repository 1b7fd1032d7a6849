<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.cohash</groupId>
    <artifactId>cohash</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>cohash-coordinator</artifactId>
  <description>The coordinator process: sessions, admission and query dispatch.</description>

  <dependencies>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-planner</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-estimation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-load</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-pgwire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-node</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
