"""Java widens a `char` to a number, so `Data.of('x')` and `Call.arg('x')` send `120`.

Run from the project's root, after `tools/thin-clients`.
"""

import subprocess

from common import conclude, scratch

JAR, folder = "target/java/lockstep-client.jar", scratch()
with open(f"{folder}/Shop.java", "w") as file:
    file.write("""
        package lockstep.client;

        public class Shop {
            public static void main(String[] args) {
                var fields = new java.util.HashMap<String, Object>();
                new Call("shop.buy").arg('x').arg(7).addFields(fields, 0);
                System.out.println(Data.of('x') + " " + fields.get("args"));
            }
        }
    """)
subprocess.run(["javac", "-cp", JAR, f"{folder}/Shop.java", "-d", folder], check=True)
said = subprocess.check_output(
    ["java", "-cp", f"{JAR}:{folder}", "lockstep.client.Shop"], text=True
)
conclude(said.strip() != "x [x, 7]", f"the key and the arguments are {said.strip()}")
