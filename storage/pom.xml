<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.cohash</groupId>
    <artifactId>cohash</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>cohash-storage</artifactId>
  <description>The columnar segment format, replica store and compaction.</description>

  <dependencies>
    <dependency>
      <groupId>dev.cohash</groupId>
      <artifactId>cohash-common</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <!-- Runs the scalar kernels, which a JVM without the Vector API uses. -->
          <execution>
            <id>without-vector-api</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <argLine>-Xmx1g</argLine>
              <reportNameSuffix>scalar</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- A run with -Dtest would give the selected tests this heap too. -->
    <profile>
      <id>small-heap</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <!-- A block of this test's values is larger than the heap. -->
              <execution>
                <id>small-heap</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <argLine>-Xmx96m</argLine>
                  <includes>
                    <include>**/LongTextTest.java</include>
                  </includes>
                  <reportNameSuffix>small-heap</reportNameSuffix>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
