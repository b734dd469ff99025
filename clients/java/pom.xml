<project>
  <!-- It goes into the jar, for `mvn install:install-file`. build.sh needs only a JDK. -->
  <modelVersion>4.0.0</modelVersion>
  <groupId>lockstep</groupId>
  <artifactId>lockstep-client</artifactId>
  <version>0.3.1</version>
  <description>The Java client of Lockstep, a database for game economies.</description>
  <licenses><license><name>Apache-2.0</name></license></licenses>
</project>
