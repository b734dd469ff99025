"""The C# client's options print the token, so a program that logs them logs it.

It needs `tools/setup.sh dotnet`. CONTROL=1 leaves LOCKSTEP_TOKEN unset.
"""

import glob
import os
import shutil
import subprocess

from common import CONTROL, conclude, scratch

TOKEN, folder, dotnet = "made-up-token-for-this-test", scratch(), os.path.abspath("tools/dotnet")
for source in [*glob.glob("clients/csharp/Lockstep/*.cs"), "clients/csharp/nuget.config"]:
    shutil.copy(source, folder)
with open(f"{folder}/Main.cs", "w") as file:
    file.write('Console.WriteLine($"connecting with {new Lockstep.LockstepOptions()}");')
with open(f"{folder}/shop.csproj", "w") as file:
    file.write(
        '<Project Sdk="Microsoft.NET.Sdk"><PropertyGroup><OutputType>Exe</OutputType>'
        "<UseAppHost>false</UseAppHost><TargetFramework>net8.0</TargetFramework>"
        "<Nullable>enable</Nullable><ImplicitUsings>enable</ImplicitUsings>"
        "</PropertyGroup></Project>"
    )
subprocess.run([dotnet, "build", "-o", "out"], cwd=folder, stdout=subprocess.DEVNULL, check=True)
env = os.environ | {"LOCKSTEP_TOKEN": "" if CONTROL else TOKEN}
line = subprocess.check_output([dotnet, f"{folder}/out/shop.dll"], env=env, text=True).strip()
conclude(TOKEN in line, line)
