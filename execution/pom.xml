<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.cohash</groupId>
    <artifactId>cohash</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>cohash-execution</artifactId>
  <description>Runs the stages of a query within its deadline.</description>

  <dependencies>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-estimation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-planner</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-dispatch</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
